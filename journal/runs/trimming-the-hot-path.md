# Runs while trimming the hot path

[The decision](../decisions/trimming-the-hot-path.md) explains them. Each line is one run of `scripts/benchmark --seconds 6 --warmup 2`, on a 32-core virtual machine (AMD EPYC, with 512 KiB of L2) that ran nothing else.
Each table is from a fresh machine, whose host had other work. Times are p50 / p99 to decided, in ms. Costs are µs for each operation. No run had an election, or broke a promise. **None is of exactly the code that was kept.**

## Before, at 190af065

| row | carried | times | applying | archive | shards |
| --- | --: | --- | --: | --: | --: |
| A@300000 | 301,900 | 140 / 3,810 | 13.5 | 3.3 | 9.3 |
| A@450000 | 275,500 | 895 / 11,500 | 14.2 | 3.1 | 8.6 |
| B@150000 | 141,200 | 143 / 2,476 | 29.4 | 6.3 | 19.7 |
| C@450000, with the logs in memory | 313,700 | 1,670 / 5,666 | 15.1 | 3.8 | 9.0 |

## The first changes

These had gathered work, but not the changes to screening and to votes' room, nor event loops. The host withheld about a core during the first two.

| row | carried | times | applying | archive | shards |
| --- | --: | --- | --: | --: | --: |
| A@350000 | 301,800 | 548 / 6,204 | 13.8 | 2.4 | 6.5 |
| with jemalloc | 319,900 | 160 / 4,310 | 12.6 | 2.2 | 6.1 |
| with tcmalloc | 293,900 | 166 / 5,852 | 14.3 | 2.5 | 6.2 |
| A@350000 | 342,900 | 125 / 2,037 | 11.9 | 2.3 | 6.1 |
| A@350000 | 350,300 | 100 / 506 | 11.9 | 2.4 | 6.1 |
| A@420000 | 326,100 | 414 / 6,947 | 12.8 | 2.3 | 5.8 |

## All the changes, with those that lost

These also had event loops, schedules and the new detection of failures. **They were worse, and whether the code or the host was the cause is not known.** The host withheld about a core during both runs of A@450000.

| row | carried | times | applying | archive | shards |
| --- | --: | --- | --: | --: | --: |
| A@240000 | 242,800 | 66 / 556 | 16.1 | | 7.6 |
| A@300000, for 8 s | 294,700 | 81 / 2,980 | 14.5 | 3.0 | 6.8 |
| without gathering | 304,300 | 45 / 1,128 | 13.6 | 2.8 | 8.1 |
| A@360000 | 306,700 | 139 / 6,459 | 13.8 | 2.8 | 6.7 |
| A@450000 | 279,000 | 1,913 / 8,965 | 13.9 | 2.7 | 6.9 |
| without narrow windows | 289,400 | 512 / 9,038 | 13.7 | 2.5 | 6.8 |
| B | 147,800 | 277 / 4,967 | 29.8 | | 12.8 |
| C@450000, with the logs in memory | 347,600 | 1,363 / 4,565 | 13.7 | 2.6 | 5.2 |

Without gathering, the p99 of each second after the first was 78 to 161. With narrow windows at 450,000, 1,775 calls were refused as `no_quorum`.

`G@330000` had only 2 s of overload, which shows nothing of memory. It carried 271,200 a second meanwhile, or 88% of that machine's best. The backlog cleared 7 s later, and waits were then normal at once.
