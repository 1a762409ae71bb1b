# Three workloads miss their own limits at full size

Open.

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

- **`tallowbrook-outage`:** [streams were moved as the outage ended](the-end-of-an-outage-moves-streams.md), which is fixed.
- **`lossy-leader`:** no fix was aimed at it, so one pass does not show that it is cured. In the run that failed, the leader took 1.2 s to hand over, and the backlog had not cleared 5 s after the fault began.
- **`slow-link`:** gateways [took turns to try the slow replica](gateways-take-turns-at-a-slow-follower.md). That is fixed only where it is over 100 ms late. In the last run two went to the slow follower although others had just left it as slow,
  and six to the old leader after it had handed over for being slow.
  On this machine the p99 also doubles for some seconds with no fault at all, about every 20 s.

## After a slow replica began to warn gateways off

[That fix](gateways-take-turns-at-a-slow-follower.md) has two parts, 6511091 and 7801833. These are all the runs since. None broke a promise by the lab's checks.
The machine is virtual, and its speed varied: before any fault, the median decision took from 15 to 55 ms on its disk.

| workload | code | machine | result |
| --- | --- | --- | --- |
| `slow-link` | the first part | 45% busy | 1.28 beside a follower; **19** beside the leader |
| | the first part | idle | 1.34 and **3.17** |
| | the first part | idle, with every disk in memory | **3.63 and 9.** The leader never handed over, and gateways took turns at the follower |
| | 29390b8 | idle | 0.91 and **1.59** |
| `lossy-leader` | 29390b8 | idle | **5.72** |
| | b11f841, to compare | idle | **6.33** |
| | 29390b8 | idle | **8.84** |
| `tallowbrook-outage` | 29390b8 | idle | **3.96 s,** with the generator 1.4 s late at the return |
| | b11f841, to compare | idle | **2.31 s** |
| | 29390b8 | idle | passed: 1.35 s |

So the single passes of the last two on e1b217b showed no cure, and both are marked again.

- **A lossy leader** hands over after about 1.3 s, having saved little meanwhile. The backlog then took 8 s to clear, of which the limit allows under 4. No fix was tried.
- **The late errors** are not the outage's own, which took 0.2 s. They probably come as the replicas return and 20,000 clients resend at once, on the same cores.
- **The doubling every 20 s** comes when each replica in turn uses a further core for a second or two, and the disk's writes nearly double. That fits the key store's merges, on the one disk that all five share here, and it was smaller with disks in memory.
  One such wave falls in the slow leader's ten measured seconds, and none in the baseline.
- **With disks in memory,** the peers presumably never found the replica slow by their margin of 10 ms for long enough. That was not traced.

## Test

All three are expected to fail in `scripts/full-size-faults`. The last two have passed now and then, and the script then reports their marks as stale.

## Since then

A lossy leader is now replaced before a backlog forms, so its mark has been removed, on the strength of [one shortened run](../runs/failover-timelines.md). The other two still fail.
