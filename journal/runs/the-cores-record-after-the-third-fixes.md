# The core's record after the third fixes

A model tested the release build of a0f2cf02 on real processes, on four cores of a busy machine. No run lost acknowledged work, applied a decision twice, gave a stale read or panicked.

## Bugs

All came from reading, and all need disks that are in their reserve. Each has a case in `regressions/cases`.

- **One backoff stops a queue** whose delayed jobs have concurrency keys and are on the shelf: `backoff_on_a_full_disk_stops_its_queue`.
- **Dead letters stop every replica** once another program has left no room for a snapshot. An attempt has room for a result, but not for its payload: `dead_letters_fill_the_disks`.
- **They also stop a replica whose disk nothing else uses,** if they come while a snapshot is being saved: `dead_letters_meet_a_snapshot`. It was shown in a group of one, with syncs of 150 ms.

## Runs

| in [the checker](../unmerged/core-record.patch) | runs | |
| --- | --: | --- |
| `run.py` | 11 | 1.9 million keys, at 400 to 1,500 calls a second; about 580 faults; one, three, five or seven replicas |
| `drain.py` | 76 | random backlogs on the shelf, with restarts. All 39 with room drained. Of 37 on a full disk, 7 stalled, each with keys, delays and failures, as in the first bug |
| `fill.py` | 15 | a disk filled by Gavel alone. None stopped; the least free was 13 MiB |

Seven runs had power cuts on ext4 or btrfs, which dropped unsynced writes, often again during the start. The devices themselves had no cache to lose. One had a lasting witness, and one `--trust-disk`.
The other faults were kills, pauses, cuts, lost packets, zones and majorities, one wrong clock, changes of members and of settings, and disks that were slow, full, wiped, old or damaged.

One run began beside 0.2.0. Before its raise, the directed rounds caught wrong bulk totals, shuffled retries and a job for a closed take, as in that release's known bugs. Who answered was not recorded.
Three runs ended on faults of the harness, and are not counted.

## Verdicts

The numbers are those of the list that 0.2.0 was tested against. *Held* means in these runs, and only for what is named.

| promises | verdict | |
| --- | --- | --- |
| B1, B2, B4, B5, B10, P1, P3, P4, P6, P81: durability, one effect, agreement | held | every key was read back |
| B3, P9, P63: open work ends | **broken** | by the first bug |
| B17, P2, P9: no replica stops | **broken** | by dead letters |
| B7, B8, P76, P78: epochs, committed work | held | at shards |
| B11, P83: errors without a majority | held | in 0.23 s at most |
| B12, P82, P84, P85, P88, P89, P92, P94: service resumes | held | the longest pause in saves was 4.2 s, with the only gateway down |
| P7, P10, P11, P13, P14, P17 to P21, P25, P45: damage, repeats, expiry, reads, delays | held | |
| P28 to P33, P38, P39, P42: transactions | held | but for a timeout's restart, which was not judged |
| P40, P41, P43, P44, P46, P47: attempts | held | backoffs and lost workers over HTTP only; no upper bound on a dead worker's wait |
| P52 to P59, P61, P71, P74, P75: dead letters, order, limits, lists, bulk changes | held | with resent calls and exact totals; no priorities in P54, and no late copies in P59 |
| P64, P65: ticks, through edits | held | |
| P141 to P144: takes, also closed ones behind paused or cut-off nodes | held | leases of 10 minutes in P143 |
| P98, P113, P114, P116: members, mixed releases, the raise | held | |
| B9, B13 to B16, P5, P8, P22 to P24, P26, P27, P34 to P37, P48 to P51, P60, P62, P66 to P70, P72, P73, P77, P79, P80, P86, P87, P90, P91, P93, P95 to P97, P99 to P112, P115, P117 to P140, P145 to P176 | not judged | |

## Leads

All are from reading, and none was tried.

- Jobs that `remove-shard` loses, and held jobs that a returning shard releases to the shelf, also write their payloads with no regard to the room.
- On full disks, a line whose jobs are in two queues, or go by both clocks, may stall as in the first bug, with no failure.
- Once jobs take half of `--backlog-mib`, a queue with one long job running may read no page until that ends.
- An empty note of damage, as a full disk leaves, passes for a fork's. What is set aside with it is then never freed.
