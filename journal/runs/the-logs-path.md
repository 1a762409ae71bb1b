# The log's path, change by change

On a 32-core virtual machine that ran nothing else, but whose host was busy. One build had each change behind a switch, and each row adds one to those above it. The state and the threads were still the old ones.
Every history passed its check, with no election. Cells give the three runs in order, as p50 / p99 in ms.

## A cluster of five

`tallowbrook-tenfold` for 3 s at 45,000 a second, and for 1.5 s at 150 with eight shards. The wait is to *decided*.
At 45,000 the machine's processors waited 232, 195 and 25 s for the host's, so only the third run shows small differences.

| | commit | 45,000 a second | 150 a second |
| --- | --- | --- | --- |
| before | | 95 / 209; 62 / 192; 25.0 / 81.5 | 5.8 / 13; 5.8 / 16; 5.3 / 16 |
| entries spaced by time | `381de1d` | 45 / 160; 28 / 112; 18.7 / 49.8 | 10.9 / 28; 5.9 / 32; 5.0 / 12 |
| one sync | `a04bf4e` | 39 / 142; 29 / 141; 11.5 / 17.9 | 5.0 / 22; 5.7 / 15; 4.4 / 8.9 |
| direct writes, over zeros | `b1f88e6` | 63 / 273; 26 / 104; 10.5 / 16.5 | 6.0 / 23; 5.1 / 13; 4.3 / 9.7 |
| no hand-off for short messages, and fewer heartbeats | `5e90dd3`, `d5162cc` | 35 / 122; 40 / 109; 10.4 / 17.2 | 5.0 / 18; 4.8 / 11; 4.6 / 11 |
| the same with half the spacing, once | | 9.5 / 22.2 | |

In the third run the replicas took 32.8, 30.9, 33.7, 38.3, 31.5 and 39.9 s of processor, row by row.

## The log alone

`cargo run --release -p gavel-storage --example log -- /tmp RATE SECONDS LOG_MIB`: five logs on one disk, each with an entry every millisecond. These are from small pages.

| | `45000 2 2048` | `450000 2 64` | `1000000 1 128` |
| --- | --- | --- | --- |
| through the cache, growing | 0.98 / 7.8; 0.77 / 3.2; 0.69 / 1.4 | 4.8 / 104; 2.1 / 35; 1.6 / 33 | 61 / 454; 23 / 179; 115 / 291 |
| direct, growing | 0.90 / 9.5; 0.91 / 3.1; 0.86 / 2.1 | 5.3 / 60; 2.1 / 39; 3.3 / 51 | |
| direct, over zeros or old segments | 0.90 / 7.9; 0.88 / 2.6; 0.71 / 3.1 | 1.4 / 24; 0.74 / 2.8; 0.94 / 3.8 | 674 / 1,090; 372 / 626; 259 / 585 |
| direct, with zeros at any rate and no reuse | | 15 / 118; 5.4 / 16; 7.4 / 66 | |

## On a busy machine

These had four cores, a lightly optimised build, and a disk that other work was using. They have yet to be repeated on a quiet machine.

| | without | with |
| --- | --- | --- |
| huge pages (`36b8bea`): five logs, `1000000 3 128` | | 73 / 527; 5.5 / 359; 14 / 253 |
| the same, `450000 2 64` | | 67 / 382; 4.6 / 26; 130 / 485 |
| the same, `450000 2 2048` | | 661 / 1,280; 3.8 / 126; 4.7 / 235 |
| one log, `1000000 1 2048 1` | | 0.62 / 12; 0.65 / 2.3, on 0.2 of a core. It was read back at 1,151 and 953 MB a second |
| bounds by time (`51b203b`): the p99 after a leader of three dies, as a follower returns 3 s and 120 MB behind | 394; 427 | 880; 373 |
| fewer heartbeats (`d5162cc`): the cores of three idle replicas | 0.23; 0.31 | 0.33; 0.30 |

Neither of the last two shows a gain. The first was far below the rate at which the old bounds bind. In the second, the busiest thread was the one that still woke every 4 ms.

The build with the switches is 00989729.
