# What the simulator found

[docs/internals/simulator.md](../../docs/internals/simulator.md) describes it. A seed takes about 57 ms, so 200,000 take three hours of one core.

**The lesson:** 2,000 seeds, and then 16,000, passed on code that could commit two entries at one index. Reviews had missed it too. Run the long campaign after
any change to consensus or recovery.

| seeds | what happened | whose fault |
| --- | --- | --- |
| 87 | After a power cut, nobody could be elected. | Gavel's: [old disks](../decisions/old-disks.md). |
| 591, 2016 | A replica said that it had recovered before its disk did. | Gavel's: likewise. |
| 84, 577 | Late repeats of a cut-off leader's messages kept it alive in the others' eyes. | Gavel's. Only a newer message is a sign of life now. |
| 2402 | A fetch from a leader that was cut off held up one from its successor. | Gavel's. |
| 45376, 55361, 60935, 66705, 86644, 100048, 114536 | **Two entries at one index, or two leaders in an epoch.** A start on an empty disk made a backup look current. | Gavel's: [old disks](../decisions/old-disks.md). |
| 197172 | A delayed job started 12 ms early. A short epoch's entries bore the same time as the last one's, so a follower kept its older origin for the log's clock, and jumped ahead on becoming leader. | Gavel's. Each epoch now moves the clock. This has only its seed as a test. |
| 19439, 71015, 80428, 102590 | Service took over 5 s, behind a fetch or a snapshot's save whose delay outlasted the healing. | The simulator's: [changed tests](../reviews/changed-tests.md). But it showed that a real transfer on a lost link waited 10 s, which is now 2. |
| 16912 | A replica lacked a key. Its replies were still in the network when the run was judged. | The simulator's: likewise. |
| 143, 193 | Early false alarms. | The simulator's. |

**Outside its reach.** It has no model of packets or of processor time, so it cannot show [the collapse on real machines](real-machines.md). It never passes `--trust-disk`, where a review
found a second form of the backup's bug.

## The long campaign

Seeds 0 to 199,999, as `gavel-lab sim --seeds 200000` runs them, except that all but the first went on after a failure.

| commit | result |
| --- | --- |
| 6c5e8cb | Stopped at 16912. |
| 4e35c28 | 11 failures before it was stopped, at about 115,000. |
| 6016183 | All run. One failure, 197172. |
| 9d99b3c | **All 200,000 passed**, in under 8 minutes on 32 cores. |
| 4783ed1 | **All 200,000 passed,** with shortcuts, the lobby and the new rules for serving. |
