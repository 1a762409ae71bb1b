# Runs for the event loops

[The decision](../decisions/event-loops.md) explains them. Each line is one run of `scripts/benchmark`, for 3 to 5 s, on a 32-core virtual machine (AMD EPYC) that ran nothing else. Its host did:
**stolen** is how many cores `/proc/stat` says that it took, in the first 2.5 s. Times are p50 / p99 to decided, or in row I to saved, in ms. Each table is from a fresh machine. Variants were switched by a patch that is not in the product.

## Loops, and stepping consensus

| row | variant | p50 / p99 | replicas' cores | stolen |
| --- | --- | --- | --: | --: |
| E | 29,700 carried, 3 elections | 3,155 / 6,991 | 4.1 | 9.0 |
| E | no huge pages; 34,000 carried | 3,306 / 6,594 | 3.4 | 8.6 |
| E | profiled; 32,300 carried | 1,839 / 4,282 | 3.8 | 7.8 |
| D | | 17 / 36, 12 / 27 | 8.2, 8.0 | 5.6, 2.6 |
| D | only consensus's own thread steps it | 17 / 37 | 8.1 | 5.3 |
| D | frames not spaced | 6.8 / 14 | 8.1 | 0 |
| A@225000 | one loop | 37 / 180 | 12.0 | 0.3 |
| A@225000 | the link on the first loop; profiled | 95 / 530 | 13.4 | 2.9 |
| F | | 4.3 / 7.6 | 1.64 | 0 |
| F | only consensus's own thread steps it | 4.8 / 8.1 | 1.79 | 0 |
| I | | 2.7 / 4.0 | 1.97 | 0 |

**The first two failed the check `work_finishes`,** for 1 key and 18. They were 7 s behind, and had been given 10 s to drain in place of the workload's own time, which is the likely cause. Their histories were not kept, so that is not proven.

## Against the pool (10eacd5d)

The new side had the SDK's own HTTP/2, and added a loop only at 75% of a core. Row E warmed up for 3 s. No more than 0.1 was stolen.

| row | variant | p50 / p99 | replicas' cores |
| --- | --- | --- | --: |
| D | pool | 8.0 / 14 | 12.6 |
| D | loops | 7.1 / 15 | 8.8 |
| D | and frames not spaced | 6.7 / 14 | 8.4 |
| D | and polling every 0.2 ms | 7.3 / 14 | 7.7 |
| I-idle | loops | | 0.079 |
| A@225000 | pool; loops | 43 / 315; 20 / 150 | 15.9; 15.2 |
| A@330000 | pool; loops: 292,300 and 294,000 carried | 201 / 2,725; 162 / 3,309 | 16.1; 15.4 |
| E | pool, with the old lab | 62 / 214 | 7.0 |
| E | loops, with the old lab | 133 / 745 | 6.2 |
| E | loops; profiled | 61 / 338 | 6.1 |
| E | and polling every 0.5 ms, and Reno | 26 / 143 | 6.3 |

## Polling

Row E warmed up for 8 s. All but its first had small pages in the lab, and small buffers. An interval applied to every loop, busy or not.

| row | variant | p50 / p99 | stolen |
| --- | --- | --- | --: |
| E | no interval | 156 / 622 | 4.1 |
| E | no interval, Reno | 46 / 129 | 1.0 |
| E | 0.5 ms; profiled | 27 / 116 | 0.1 |
| E | 0.5 ms, Reno, three loops in every process | 33 / 223 | 0 |
| E | 0.5 ms, Reno, shards' frames held for 8 ms | 21 / 80 | 0 |
| E | 1 ms, Reno, no congestion control | 22 / 52 | 0.1 |
| A@225000 | no interval | 252 / 1,162 | 7.6 |
| A@225000 | frames not spaced; 144,800 carried | 1,114 / 5,189 | 11.9 |
| A@225000 | and 0.5 ms | 112 / 397 | 8.8 |
| A@225000 | and 1 ms | 90 / 271 | 8.5 |

## All together (3726f389)

Several loops polled every 1 ms, crowd or not. **The host spoilt every run of row E, so its 22 / 52 has not been repeated.**

| row | variant | p50 / p99 | replicas' cores | stolen |
| --- | --- | --- | --: | --: |
| D | | 8.1 / 24, 9.5 / 24, 10.6 / 22 | 7.6, 7.8, 7.5 | 0, 0.9, 0 |
| F | | 3.6 / 5.8 | 1.34 | 0 |
| I | | 2.6 / 3.9 | 1.69 | 0 |
| A@225000 | 22,500 refusals; loops cost 27 µs | 28 / 470 | 13.2 | 0.2 |
| A@225000 | no interval; 34 µs | 23 / 111 | 15.0 | 0.3 |
| E | | 960 / 2,034, 546 / 1,518, 485 / 1,641 | 4.3, 4.3, 4.6 | 9.6, 6.6, 6.1 |
| E | the lab's clients poll every 1 ms | 304 / 1,679 | 4.2 | 7.7 |
| E | and so does a replica's only loop | 141 / 561 | 4.3 | 6.8 |

## Moving connections, under faults

On a busy machine, with the number of loops drawn at random at every review, `tallowbrook-failover` ran twice at a scale of 0.03: through three gateways, and through embedded ones with TLS. Neither broke a promise or left a call unanswered.
