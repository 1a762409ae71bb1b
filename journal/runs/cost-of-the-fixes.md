# What the fixes cost, and how they did at full size

Unless it says otherwise, this is of the code at 92d5f49, in release builds, on 32 cores. No run is left out.

## Speed

`gavel-lab run workloads/tallowbrook-failover.toml --set cluster.shard_sync=false`, alternately with e58a434, on a machine that ran nothing else. All six runs passed their checks.

| | e58a434 | 92d5f49 |
| --- | --- | --- |
| decided, p50, ms | 115, 65, 87 | 78, 112, 89 |
| decided, p99, ms | 356, 177, 644 | 223, 348, 433 |
| worst p99 in the 5 s after a fault, ms | 328, 252, 374 | 230, 372, 230 |
| processor time of the whole run, s | 3,120, 3,055, 3,101 | 3,332, 3,269, 3,437 |
| length of the whole run, s | 133, 130, 134 | 159, 160, 164 |

The latencies differ by less than the runs do. This load nearly fills the machine, so it would hide what the second sync adds to a quiet cluster's latency, which was not measured.
The load lasts 95 s in both, and the extra 26 s were in connecting the clients one at a time: a gateway with 100 connections held each greeting back for some milliseconds. It now does so only while it is congested.

The same comparison, with the later fixes. Again all six runs passed.

| | e58a434 | 732fb57 |
| --- | --- | --- |
| decided, p50, ms | 81, 66, 55 | 104, 73, 61 |
| decided, p99, ms | 302, 333, 172 | 303, 271, 150 |
| processor time of the whole run, s | 3,140, 2,958, 3,006 | 3,057, 3,051, 3,093 |
| length of the whole run, s | 136, 130, 128 | 133, 131, 131 |

The median p50 is 11% longer. That is within the spread of the runs, but it was longer in each of the three pairs.

Once more, after the fixes to lineages, catching up and the crowd, but before those to leases. All six runs passed.

| | e58a434 | 87afcfa |
| --- | --- | --- |
| decided, p50, ms | 92, 98, 59 | 106, 95, 70 |
| decided, p99, ms | 263, 271, 162 | 358, 281, 172 |
| processor time of the whole run, s | 3,175, 3,019, 3,046 | 3,082, 3,043, 3,080 |

The median p50 is 3% longer, and the processor time 1%. Both are within the spread of the runs.

Last, near the final code, and then that code against 87afcfa. All twelve runs passed. The host kept the processors waiting for over 100 s in the runs marked *, and for 3 to 28 s in the others.

| | e58a434 | 088bd94 | | 87afcfa | 29390b8 |
| --- | --- | --- | --- | --- | --- |
| decided, p50, ms | 65, 53, 50 | 137*, 78, 69 | | 126*, 69, 61 | 83, 74, 64 |
| decided, p99, ms | 195, 145, 133 | 537*, 225, 180 | | 576*, 172, 153 | 232, 250, 181 |
| processor time of the whole run, s | 3,161, 3,054, 3,059 | 2,979, 3,089, 3,093 | | 3,144, 3,058, 3,061 | 3,042, 3,064, 3,064 |

Against e58a434, the median p50 is 46% longer, which is **outside** the spread, and the processor time 1%. The fixes since 87afcfa account for 8%, which is within it.
The p50 has been longer in eight of the last nine pairs with e58a434, so the fixes do cost latency at the peak. How much, these runs cannot say closely.

## The three failures of the brief

One run each of `scripts/full-size-faults`, on an idle machine. None broke a promise.

| scenario | result |
| --- | --- |
| `leader-stall` | passed, with 12,685 decisions undelivered and 63,808 items fenced |
| `retry-storm` | failed, as [is known](../bugs/p5-retry-storm-at-full-size.md) |
| `orphan-suffix` | **failed:** it made 6,161 orphans of the 12,000 that it wants. On the same machine, e58a434 made 4,305, though it has passed elsewhere |

The burst of `orphan-suffix` probably races the 200 ms in which the leader notices the split. In CI, `orphan_suffix_with_its_whole_burst` gives the leader a second, and makes its 12,000;
it fell short once, with 11,376, while the machine was far overloaded.

On 567b055, again one run each, `leader-stall` passed, with 12,666 decisions undelivered. [`retry-storm`](../bugs/p5-retry-storm-at-full-size.md) and [`orphan-suffix`](../bugs/too-few-orphans-at-full-size.md) failed as before,
and so did [`slow-link`, `lossy-leader` and `tallowbrook-outage`](../bugs/three-workloads-miss-their-limits.md).

On e1b217b all three passed, in one run each on an idle machine: `leader-stall` with 12,683 decisions undelivered, `orphan-suffix` with 20,002 orphans, and `retry-storm` with a gap of 76 ms.
The last two are the replacements that their pages describe, and the server was not changed for them.

On 29390b8, the whole of `scripts/full-size-faults` ran once, on an idle machine, and exited with 1.

| scenario | result |
| --- | --- |
| `leader-stall`, `orphan-suffix`, `retry-storm` | passed: 12,558 decisions undelivered, 20,003 orphans, and a gap of 32 ms |
| `slow-link` | failed, as expected |
| `lossy-leader`, `tallowbrook-outage` | **failed,** and [are known issues again](../bugs/three-workloads-miss-their-limits.md) |
| `crowd`, five gateways | passed. Its longest gap was 0.91 s. Of 6,961 searches, 2 took over 5 s, and the longest 5.49 s |
| `crowd`, embedded | failed, as expected. Its longest gap was 5.25 s, and 2,022 of 11,977 searches took over 5 s |

## Simulator

`gavel-lab sim --from FIRST --seeds COUNT`, on fresh seeds. A run stops at its first failure. No promise of safety was broken.

| first | count | result |
| --: | --: | --- |
| 8000000 | 6,000 | passed |
| 1008000000 | 3,000 | passed |
| 3008000000 | 3,000 | **3008000588 [missed the 5 s](../bugs/an-election-beside-a-hung-disk.md)** |
| 2012000000 | 1,500 | **2012000146 [missed the 5 s](../bugs/p2-congested-seeds.md#a-second-cause)** |

On an earlier commit, the 1,200 congested seeds from 2000000000 passed, and none failed of those from 2011000000 that fitted in 400 s (2,500 at most).
