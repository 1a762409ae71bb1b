# Runs for overloads and heavy loads

[One decision](../decisions/overloads-that-end.md) and [another](../decisions/heavy-loads.md) explain them. Each line is **one run** of `scripts/benchmark`, on a 32-core virtual machine (AMD EPYC) that ran nothing else, with a warm-up of 2 or 3 s.
Each section is from a fresh machine. Variants were switched by a patch that is not in the product, and a script read the replicas' metrics meanwhile. No run had an election or broke a promise, and none is left out.

Times are p50 / p99 to decided, in ms. Costs are µs for each operation carried: of the replicas' loops, of applying, and of the lab's clients. *Stolen* is the most cores that the host took in any sample.

## With the old retry budget, and windows halved by the delay alone

| row | seconds | variant | carried | times | refusals | costs | stolen |
| --- | --: | --- | --: | --- | --: | --- | --: |
| A@300000 | 56 | | 219,600 | 2,812 / 61,000 | 22,255,700 | clients 28.2 | 2.4 |
| A@300000 | 30 | files in memory | 279,700 | 95 / 17,900 | 6,831,100 | clients 17.8 | 3.6 |
| A@300000 | 6 | | 296,800 | 42 / 428 | 108,000 | 25.3, 13.2, 13.7 | 0.3 |
| A@300000 | 6 | entries 3 ms apart, parcels 1 | 299,500 | 40 / 254 | 11,500 | 23.9, 14.0, 13.2 | 0.8 |
| A@300000 | 6 | entries 2 ms; parcels, frames and polls 1 | 301,700 | 32 / 63 | 8,627 | 22.4, 13.1, 12.6 | 0.1 |
| A@300000 | 6 | three loops at most | 287,200 | 44 / 1,435 | 237,800 | 24.1, 13.7, 14.1 | 0.4 |
| A@450000 | 6 | | 290,900 | 1,387 / 8,909 | 3,887,100 | 26.0, 13.4, 23.1 | 0.4 |
| A@450000 | 6 | windows left alone | 307,300 | 1,018 / 8,565 | 3,252,900 | 24.6, 14.4, 21.5 | 0.4 |
| C@450000 | 6 | logs in memory | 334,300 | 1,554 / 5,687 | 617,100 | 15.1, 13.1, 5.3 | 0 |
| B | 10 | profiled | 147,000 | 239 / 11,100 | 2,078,000 | 45.7, 26.2, 30.8 | 0 |
| D | 4 | entries 2 ms apart: 6.7 cores | 45,000 | 8.4 / 16 | 0 | 83.7, 20.5, 68.7 | |
| D | 4 | entries 1.5 ms, parcels 1, polling: 6.5 cores | 45,000 | 8.6 / 16 | 0 | 75.0, 21.7, 67.2 | |

The first run, every 4 s:

```text
thousands carried a second    237 241 219 216 245 237 223 218 198 182 207 189 218 247
thousands refused a second    384 369 372 381 373 352 353 375 358 341 346 360 363 385
the clients' cores            6.2 6.2 6.2 6.4 6.2 6.0 6.0 6.2 6.3 6.1 6.1 6.1 6.3 6.2
a sync of the log, in ms        2   1   1   2   2   2   2   1   3  17   9   4   1   1
```

Row B carried 170,000 to 173,000 for 6 s, and wrote up to 970 MiB a second. Then a sync took 12 ms, and it carried 96,000.

## With the new budget, the throttle, and wider spacing

*One unit* is `codegen-units = 1`. Side by side, that build took 338 s and the other 167.

| row | seconds | variant | carried | times | refusals | costs | stolen |
| --- | --: | --- | --: | --- | --: | --- | --: |
| A@280000 | 6 | the first after the build, with a backlog from its warm-up | 291,800 | 48 / 3,030 | 539,400 | 23.6, 13.6, 13.8 | 0.5 |
| A@280000 | 6 | no wider spacing, no polling | 260,900 | 41 / 4,553 | 759,900 | 29.0, 13.9, 17.4 | 0.1 |
| A@280000 | 6 | only entries spaced | 280,000 | 26 / 63 | 0 | 26.8, 13.4, 14.0 | 1.0 |
| A@280000 | 6 | and parcels and frames | 281,000 | 26 / 150 | 8,939 | 26.4, 13.6, 14.2 | 0.9 |
| A@280000 | 6 | one unit | 280,300 | 26 / 40 | 0 | 21.4, 12.1, 11.6 | 0.1 |
| A@280000 | 6 | snapshots 20 times as far apart | 280,700 | 26 / 59 | 0 | 21.9, 12.4, 12.2 | 0 |
| A@280000 | 6 | only entries spaced, and polls 0.4 ms apart | 279,900 | 23 / 614 | 57,900 | 26.5, 13.2, 13.3 | 0.1 |
| A@280000 | 6 | one unit | 280,400 | 27 / 55 | 0 | 20.4, 12.1, 11.5 | 0 |
| A@280000 | 6 | | 281,800 | 27 / 190 | 36,300 | 21.9, 12.6, 12.7 | 0 |
| A@260000 | 60 | one unit, as are the rest | 260,000 | 25 / 286 | 79,300 | 19.9, 11.0, 11.4 | 0 |
| A@450000 | 5 | | 373,100 | 91 / 5,087 | 1,611,800 | 20.9, 12.0, 14.6 | 0 |
| A@450000 | 5 | no throttle | 277,300 | 1,626 / 9,161 | 2,670,300 | 28.9, 16.7, 21.8 | 1.2 |
| C@450000 | 5 | logs in memory | 374,700 | 1,266 / 2,538 | 0 | 12.7, 12.1, 4.4 | 0 |
| A@300000 | 42 | `--log-mib 512` | 299,600 | 48 / 1,729 | 987,200 | 23.4, 13.8, 13.2 | 0.5 |
| D | 3 | 8.2 cores | 45,000 | 7.7 / 14 | 0 | loops 91.5 | |

The run of 60 s, every 4 s:

```text
the worst second's p99     35  41  52  34  35 443 228 208 202 240 1137  41  33  35  37
a sync of the log, in ms    1   1   1   1   1  11   3   2   2   3    3   1   1   1   1
a commit                    4   4   4   4   4  46  19  13  14  14   24   4   3   3   3
saving a snapshot          31  31  30  31  32 220 196 128 138  96  159  38  33  29  57
MiB written a second      530 528 528 568 532 499 509 522 554 511  513 549 540 523 524
```
