# Three workloads miss their own limits at full size

Open for `slow-link`.

## How it showed

One run each of 567b055, on an idle machine with 32 cores. No promise of safety was broken. e58a434's figures are from another day.

| workload | limit | 567b055 | e58a434 |
| --- | --- | --- | --- |
| `tallowbrook-outage`, with unsynced shards | no reconnects | 893 | 139 |
| | every error within 2 s | 2.57 s | 1.92 s |
| `slow-link` | p99 within 1.5 times | 2.73 beside a follower, 3.97 beside the leader | 3.48 to 7.59 |
| `lossy-leader` | p99 within 1.5 times | 2.26 | 1.54 |

The first and the last may have been made worse by other fixes. One run cannot tell.

## Cause and fix

Every run since, one of each commit. No promise was broken in any.

| workload | code | machine busy | result |
| --- | --- | --: | --- |
| `tallowbrook-outage` | 4dc522c | 51% | no reconnects; **an error took 2.04 s,** with the generator 1.2 s late |
| | e1b217b | 6% | passed: no reconnects, and 1.81 s |
| `lossy-leader` | e1b217b | 0% | passed: 1.23 |
| `slow-link` | 7514f80's change | 23% | 1.37 beside a follower; **37** beside the leader |
| | e1b217b | 6% | **2.27 and 3.62** |

- **`tallowbrook-outage`:** [streams were moved as the outage ended](bug-new-the-end-of-an-outage-moves-streams.md), which is fixed.
- **`lossy-leader`:** no fix was aimed at it, so one pass does not show that it is cured. In the run that failed, the leader took 1.2 s to hand over, and the backlog had not cleared 5 s after the fault began.
- **`slow-link`:** gateways [took turns to try the slow replica](bug-new-gateways-take-turns-at-a-slow-follower.md). That is fixed only where it is over 100 ms late. In the last run two went to the slow follower although others had just left it as slow,
  and six to the old leader after it had handed over for being slow. Not tried: having the replica itself tell every gateway that it was left.
  On this machine the p99 also doubles for some seconds with no fault at all, about every 20 s. Why was not traced.

## Test

`slow-link` is expected to fail in `scripts/full-size-faults`, and the other two to pass.
