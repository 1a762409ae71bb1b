# The promise check before the redesign for speed

The seeds were named before any run: **7321** for the scenarios and incidents on b181c83, and **7322** for any repeat. The runs that try the harness itself use CI's seed, 1.

**No run on b181c83 found lost work or a second effect.** Each had four cores of a machine whose load average was 40 to 220, often beside another run, so they give no verdict on timing. Seed 7322 has not been used.
Not run: `crowd`, `fences`, the older incidents, `restore` with seed 7321, and each scenario's other route.

## `restore`, standalone, to try [the timetable](../decisions/a-timetable-that-waits.md)

| timetable | binary | disks frozen | exit | |
| --- | --- | --- | --: | --- |
| fixed | 1ceb87d, release | 1.5 s in 2.2 | 1 | 3 of 22 checks of the faults failed, and the restore found no backup. Six mute workers kept their sessions for 16 s, which was not traced. 113 errors were late, and one forgery passed in that broken record |
| fixed | b181c83, release | 1.3 s in 4.3 | 1 | 5 of 21 failed, and there was no backup. A read in the set-up got `no_quorum` for `not_found`. There were two long gaps, and 79 late errors |
| waits | the same, beside that run | 1.3 s in 4.3 | 3 | Every fault was as planned. 106 of 2,149 errors were late, by up to 12 s; recorders stalled for up to 6 s at a time |
| waits | b181c83, debug | no | 3 | Every fault was as planned. 57 of 2,705 errors took up to 3.4 s. All began in one second, on three recorders that then stalled for 1.0 to 2.8 s |
| waits | the same, at a higher priority | no | 3 | Every fault was as planned. One of 2,699 errors took 2.3 s, while its recorder stalled for 0.8 and 0.9 s |

**So CI's own command has not been seen to exit with 0 since the change.** It needs more than four shared cores.

## Seed 7321, on b181c83's release build

| scenario | route | exit | final reads | forgeries caught |
| --- | --- | --: | --: | --: |
| `overload` | standalone | 0 | 322,270 | 47 of 47 |
| `faults` | standalone | 0 | 764,215 | 50 of 50 |
| `upgrade` | embedded | 0 | 307,255 | 48 of 48 |
| `members` | embedded | 0 | 362,590 | 49 of 49 |

With the fixed timetable, all four [had exited with 2](promise-check-on-the-fixes.md) on busy cores.

## The incidents for D89 to D94

Seed 7321, on b181c83's debug build. Each cell gives exit codes, in the order of the runs. Every forged record was caught. On 1ceb87d they used the new SDKs, through standalone gateways.

| incident | standalone | embedded | on 1ceb87d |
| --- | --- | --- | --- |
| `attempts_end_without_a_verdict` | 1, 0 | 0 | 1, but it was cut short before its own check |
| `results_are_awkward` | 3, 0 | 0 | 1 |
| `requests_come_from_a_later_release` | 0 | 0 | 1 |
| `aborts_have_many_causes` | 0 | 0 | 1 |
| `nobody_reads_the_logs` | 0 | 0 | 1: SIGHUP ended every node |
| `one_name_stands_for_every_endpoint` | 3, 0 | 2, 0 | 0 |
| `transactions_have_only_jobs` | 0 | 0 | 0 |
| `slow_jobs_share_a_worker` | 0 | 0 | 3 |

What was changed between two runs:

- **Snoozing jobs** broke the shared rule that a job starts at most `max_attempts` times, which is not promised for them. They are now judged by their own trial alone, which demands four attempts.
- **A result that is not UTF-8** made the Python agent, not its SDK, drop an answer. Those jobs now go over HTTP.
- **The Python SDK took 11 to 14 s to connect to a name from `/etc/hosts`,** even with nothing paused, where Rust and Go took 0.5 s at most. The name server cannot be reached from an incident's namespace.
  With one that refuses at once, no save took over 0.9 s. We infer that gRPC's resolver waits for the name server although the file has the name. That could delay a real failover too, and was [fixed later](../reviews/state-and-batches.md).
- **Eight final reads of shards** timed out while the recorder stalled for 2.7 s. They are now repeated, as a scenario's are.
