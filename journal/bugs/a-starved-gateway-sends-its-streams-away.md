# A starved gateway sends its streams away after an outage

**Open.** It loses no work. It breaks "an outage closes no connection", on a machine that is short of processor time, and [perhaps on any at full size](#at-full-size-it-looks-like-a-regression).

## How it showed

In a full CI before 0.4.0, the one failure of 4,480 tests was the lab's `an_outage_causes_no_reconnects`, with 162 reconnects. The host was withholding 7 to 17 of the 32 cores. The test had failed once before, under a similar host. It then ran seven times beside the outside check's crowd, and failed once, with 19.

Both logs tell one story. The outage ended, a gateway gave up a home that was late, and 1.1 or 1.6 s after the end it drained, because it was "much slower than the others". Ten seconds of held calls arrive at that moment. The full-size run of the same workload had 10 reconnects, whose cause was not looked into.

## A fix that was not taken

[The patch](../unmerged/rush-after-an-outage.patch) lets no drain begin for as long as the outage lasted, up to 4 s. Old and new servers ran the test's workload at the same time, each pair on two or three cores, 14 times each.

| | runs with a reconnect | runs with a drain before the outage | after it |
| --- | --: | --: | --: |
| old | 11 | 9 | 1, after 2.0 s |
| patched | 12 | 8 | 1, after 4.0 s |

So this trial showed no gain. Starved that hard, gateways drain during the warm-up, when one really is slower than the rest. The patch may still help in the milder case, but nothing showed that, and it would have come after the release's seeds and outside check. Its unit test fails too, probably because the fixture acknowledges no ping.

**It also breaks the promise of 5 s,** as somebody who had not written it found within minutes. Three of five replicas were killed for 5 s, and just before they returned, the callers' gateway began to lose large packets. The grace held back that gateway's drain too. In three seeds the longest wait was 6.6, 8.3 and 7.2 s, against 3.3, 4.4 and 4.6 s without the patch, though only the last of those was a clean control. A later fix must let a stall drain at once.

## What CI does instead

The trial did show that the host's theft is partly provoked. The machine was idle and lost nothing, and then lost 12 cores while it ran 16 small clusters. So the same workload ran at three densities, once each, beside about three cores of other work:

| clusters at once | how late the load's generator was at p99, ms | runs with a reconnect |
| --: | --: | --: |
| 8, two to a lane, as CI ran them | 140 to 504 | 7 of 8 |
| 4, one to a lane | 72 to 184 | 1 of 4 |
| 1, on every core | 13 | 0 of 1 |

These were in step, so their rushes coincided, which is worse than CI. Timed jobs now reserve only half of the cores, and this test runs alone, at the end. No limit, timing or workload changed. That makes the failure rarer in CI, and mends nothing in the product.

## At full size it looks like a regression

The two scenarios that had failed on the starved machine then ran on another, with 0.3.0 and 0.4.0 taking turns under one lab, as `scripts/full-size-faults` runs them. No run broke a promise of safety. The logs were not kept, so nothing shows that these reconnects were drains.

| turn | version | `tallowbrook-outage`: seconds with steal | reconnects | longest wait for an error, ms | p99 before, ms | `lossy-leader`: seconds with steal | p99 before, ms | slowest error, ms |
| --: | --- | --: | --: | --: | --: | --: | --: | --: |
| 1 | 0.3.0 | 30 | 1,750 | 6,289 | 43,564 | 35 | 8,150 | 2,097 |
| 2 | 0.4.0 | 4 | **1,499** | **4,274** | 35 | 35 | 3,350 | 1,464 |
| 3 | 0.3.0 | 0 | 1 | 1,902 | 55 | 27 | 405 | 957 |
| 4 | 0.4.0 | 3 | 0 | **3,982** | 38 | 4 | 43 | 1,036 |
| 5 | 0.3.0 | 0 | 0 | 1,478 | 59 | 0 | 49 | 378 |
| 6 | 0.4.0 | 1 | **2,803** | **5,177** | 28 | 1 | 29 | 1,532 |

`lossy-leader` fails only under steal, on both versions. **The outage does not need starvation to fail on 0.4.0,** so blaming the host was a wrong guess, at least at this size. Errors within the outage took under 1 s, so look at the recovery first, and at the backlog that gateways now serve in order. Neither has been traced.
