# Checks of the first fixes after 0.2.0

## Runs

| run | commit | result |
| --- | --- | --- |
| every test, beside other work | a7d2e484 | two jobs failed, as below |
| the finders' 76 scripts for lost work, wrong answers, and the worst hangs and guards | 92aa6740 | 75 held. The last ran against 0.2.0's stand-in, and held with this source's |
| `scripts/rolling-upgrade --from-release --small` | 84edab9c, a7d2e484 | passed |

- A planted bug of schedules was no longer caught, because its test had moved to version 6, where an edit keeps the schedule's start. The test now also makes a new schedule.
- `retry_storm` had a gap of 193 ms, against 99, while compilers ran beside it: its p99 was 132 ms before any fault. It passed once, unchanged, with fewer of them.
- `a_connection_moves_with_its_tasks…` failed on a busy machine, and repeatedly under stress. Its child could end before the parent's poll did, and a task moves only between polls. The test now yields, and passed the same stress.
- `the_kernel_ignores_the_twins_share_of_dials…` failed once under load, and its output was not kept. Stress did not repeat it. By reading, a child that another test starts can keep the twin open after it is dropped, so that test now starts none.

The whole outside check, the full-size faults and fresh seeds were not run. Nor was the new mark on `tallowbrook-wide`.

## Tests that are looser, and still to be mended

Models that had not written the changes read them.

- The simulator's `may_be_dated_ahead` also excuses `conflict` for keys that an SDK made, and no planted bug refuses one.
- Its referees believe the product's `awaits_verdict` and `schedule.earlier`, and do not look for missed ticks before an edit.
- `any_log_can_be_restored…` accepts, at version 6, any job that a transaction completed.
- `current_disks_are_taken_for_old_ones` follows the corrected runbook, and no longer tries keeping the witnesses.
- The tests of takes, blame, timetables and keys' leads moved to version 6, and should run at both. `properties.rs` runs only at version 5.
- The drill's test waits for `cluster status` to fail, which could hide a brief answer from the drill.
- A known issue may say that no test shows it, and ten do.

## Promises that the documents now state more narrowly

Each needs a second look: is it the price of a fix, or can the promise be kept?

- A busy HTTP worker counts as gone after 15 s of silence, where the lease was 4 s.
- A backup with one clock makes its delayed jobs `lost`, and a job that a doubt would complete is held.
- A 17th edit of a schedule is refused while a tick waits.
- Slots can be kept for a suspect for over a minute.
- By reading, a stale disk needs a majority of the whole group, where guarantees.md says one of the others. They differ in a group of even size.

A later model compared the first four with 0.2.0's documents, by reading, and changed none:

| narrower | why it stays |
| --- | --- |
| 15 s for a busy HTTP worker | Its leases are as they were. This is only how long a retry waits for it, which in 0.2.0 was really for as long as it held a job. The guide's worker calls every 5 s, so with 4 s a broken worker would get last attempts |
| a backup with one clock | Nothing shows whether that clock was fast, and if it was, an at-most-once job runs twice. A lost job can be retried. A job that a doubt would complete could otherwise have its effect twice |
| a 17th edit | 0.2.0 took it by dropping the ticks that were due. Keeping them takes an expression for each edit, which needs a bound, and the refusal has no effect |
| a suspect's slots | A job that kills its worker after more than a minute cannot be told from its neighbours within one. Either it is kept apart for longer, or they are charged, or it runs for ever |

## Fixes that nobody else has tried to break

Those to HTTP takes, blame and schedules (c1b6f3c3, 4cced3b2, 432d0a1e), to keys across a restore (455b1434), to hand-overs (e781afc9) and to operators' answers (96a0b32f). Nor the fixes to the regressions that were found in the others.
