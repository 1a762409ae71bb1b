# Gateways: the first attempt

*Superseded by [gateways](gateways.md).* The first build was slower than the design that it was to replace, and collapsed when 600 shards synced to one disk. It was committed as 3665f6d, removed by 45406ff, and restored later.
Two things below were misjudged. The workloads ask for unsynced shards on one machine, so that collapse was not the benchmark. And we gave up before trying separate machines, where the design does best.

## Measurements

All are on one otherwise idle 32-core virtual machine, with histories checked. Times are to a transaction's decision, as p50 / p99 in ms. Nothing was run on separate machines.

**The peak, for 20 s.** The host withheld at most 3% of the time.

| | without gateways (53eb880) | with (a241cab) |
| --- | --- | --- |
| shards do not sync | 46 / 153 | 74 / 187; 76 / 204; 88 / 300 |
| shards sync, as the workload asks | 137 / 263 | **3,928 / 22,210; 3,810 / 22,745** |

Cores in use, sampled over 4 s of those runs with gateways:

| | gateways | load generators | shards | replicas | workers | idle |
| --- | --- | --- | --- | --- | --- | --- |
| shards do not sync | 6.9 to 7.1 | 3.5 to 3.7 | 6.2 to 6.5 | 5.1 to 5.5 | 2.1 to 2.4 | 18% |
| shards sync | 9.0 to 9.5 | 8.3 to 8.9 | 2.9 to 3.2 | 3.7 to 3.9 | 2.0 | 1 to 2% |

**Faults, with a241cab, once each.** `leader-stall` and `orphan-suffix` pass at full size. `retry-storm` has a gap of 2,645 ms, with a tenth of the time withheld, against 363 ms without gateways. Its limit is 99.
`tallowbrook-slow` and `tallowbrook-gateway-faults` collapse before their first fault, so they say nothing about it. The first left calls unanswered and work unfinished.

**Options tried at the peak,** in single short runs of experimental builds. Compare them with each other, and not with the tables above.

| option | p50 / p99 |
| --- | --- |
| d3a4659 | 41 / 153 |
| as first built: whoever waits pings after 125 ms | 269 / 1,300, or worse |
| no pings at all | 65 / 144 |
| embedded gateways only | 83 / 432 |
| half the load and half the connections | 20 / 38 |
| one or two threads for each gateway | collapse |
| gateways speak first, to spare a ping's round trip | no better |
| clients ping after 250 ms and workers after 750, and servers' threads have priority | 96 / 315 |
| the same, with three threads and 0.5 ms between frames | 61 / 278 |
| the same, with 1 ms between frames and 2 ms between entries | 59 / 146 |

One failover run of such a build had no reconnects and no broken promise. Its p99 in the 5 s after a kill, pause, isolation, split and deafening was 95, 145, 190, 193 and 165 ms.
It was a tuning run and was not alternated with a control, so it only suggests that the design is worth finishing. The aim is 150.

**The figure to beat** is the worst of those five in `tallowbrook-failover`. In alternated runs it was 573, 400 and 434 ms for d3a4659, and 503, 429 and 449 for 53eb880, which has the fixes since then and no gateways.

**Safety held** in about 34,000 new simulator seeds, and in every run on real processes. The check of promises did find that a caller's only try could come back as a `duplicate`, because a gateway had sent it twice. Answers gained `resent` for that; the check has not been run since.

## Why it collapses

The machine runs out of processor time, and the cost of a call grows with its latency, which is the feedback that makes a failure *metastable*. Pings are one such cost: removing them ended the first collapse.
So a241cab lets a gateway ask for slower pings. That was not enough. Syncing adds about 90 ms, and the load generators then use more than twice the processor time, while the shards, on which everything waits, get half of theirs.
We have not profiled that state. The suspects are pings again, retries after shedding, and the gateways' raised priority starving the shards.

## Wrong guesses

- **That pings are cheap.** Thousands of streams that each ping eight times a second cost as much as the work does.
- **That tuning with unsynced shards would carry over.** It is quicker to run, and hid the collapse until the first run with the workload's own settings.
- **That pacing only treated a symptom.** It also bounded the packets sent to clients, and nothing in the new design does. The tests of a packet shortage passed only once they were given eleven gateways and not three. With three, `crowd` breaks the 2 s and the 5 s.
- **That tests could be ported side by side with the design.** [A review](../reviews/review-of-changed-tests.md) found twelve that had been eased.
