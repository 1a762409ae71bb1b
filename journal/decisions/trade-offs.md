# Two trade-offs: where to connect, and how soon to give up on a replica

Both sides of each are settings, so both are still in the code. The machine and the notation are those of [the other benchmarks](../runs/benchmarks.md).

`T` = `RUN peak --set drain_s=20 --set warmup_s=5 --set duration_s=22 --set 'fault=[{at_s=5,do="kill",target="leader",for_s=4},{at_s=15,do="pause",target="leader",for_s=4}]'`

Steady figures are for each of the first five seconds; the fifth includes work caught by the kill. **Every run had exactly 2 leader changes.**

## Every replica a front, against everything on the leader
`T --scale 0.5 --set cluster.connect_to=leader` (or `any`), alternately. All answered about 22,430/s. CPU wait: 183 s in 177 s (runs 1 and 2), 175 s in 90 s (run 3).

| run | steady decided p50 | steady decided p99 | steady started p99 | kill | pause | whole run, decided | generator late p99 |
|---|---|---|---|---|---|---|---|
| leader 1 | 6.3,6.2,6.3,6.1,6.2 | 12,10,13,10,21 | 8,7,9,6,16 | 251 / 523 / 1311 | 275 / 778 / 2586 | 6.3 / 594.7 | 7.2 |
| leader 2 | 6.4,6.7,7.3,6.4,6.5 | 12,11,16,11,22 | 7,7,10,7,13 | 219 / 529 / 1446 | 280 / 696 / 2578 | 6.8 / 593.7 | 7.7 |
| leader 3 | 6.3,6.2,6.4,6.8,6.8 | 14,10,15,12,20 | 9,6,9,7,13 | 242 / 619 / 1391 | 284 / 757 / 2580 | 7.1 / 686.1 | 9.6 |
| any 1 | 20.3,28.5,27.4,25.9,26.7 | 46,44,41,37,66 | 26,26,24,22,39 | 20 / 58 / 239 | 208 / 236 / 525 | 28.8 / 96.9 | 3.7 |
| any 2 | 8.7,9.6,9.0,9.0,11.5 | 16,15,20,14,36 | 10,8,10,8,22 | 13 / 26 / 0 | 209 / 200 / 558 | 8.9 / 45.5 | 1.0 |
| any 3 | 21.2,12.3,21.0,21.7,17.0 | 42,22,37,43,47 | 24,12,22,24,28 | 36 / 27 / 0 | 212 / 255 / 793 | 25.5 / 121.4 | 3.7 |

`leader` was quicker when steady in all three pairs; `any` was far quicker through a failover. Host noise may explain any 1 and any 3, but no leader run showed it.

**Every replica stays a front.** The failover is what matters most, and one process could not hold the full 22,600 connections.

## Detecting failures
`T --set 'cluster.server_flags=["--failure-timeout","50ms"]'`, and so on. CPU wait: **286 s in pass 1, 17 s in pass 2** (about 205 s each).

| timeout | pass | answered/s | steady decided p50 | steady decided p99 | kill | pause | whole run, decided | generator late p99 |
|---|---|---|---|---|---|---|---|---|
| 50ms | 1 | 44670 | 139,121,141,34,28 | 250,284,305,160,74 | 12 / 1212 / 1336 | 34 / 788 / >6998 | 177.2 / 844.2 | 54.0 |
| 50ms | 2 | 44953 | 25,26,27,26,26 | 52,68,66,62,70 | 11 / 60 / 734 | 48 / 89 / 2031 | 27.9 / 77.0 | 3.6 |
| 100ms | 1 | 44763 | 32,30,32,32,28 | 72,70,82,66,68 | 9 / 221 / >9005 | 94 / 377 / >7000 | 47.7 / 400.4 | 7.5 |
| 100ms | 2 | 44973 | 36,37,30,29,39 | 85,102,64,63,90 | 25 / 85 / 1034 | 102 / 127 / 694 | 32.7 / 94.8 | 4.0 |
| 200ms | 1 | 44937 | 26,27,26,27,27 | 62,67,67,73,90 | 10 / 58 / 340 | 200 / 253 / 797 | 29.5 / 138.4 | 3.5 |
| 200ms | 2 | 44959 | 25,25,26,25,26 | 59,58,56,79,68 | 9 / 61 / 338 | 201 / 249 / 1919 | 27.3 / 115.3 | 3.6 |
| 1s | 1 | 44966 | 27,25,25,28,27 | 76,60,82,68,86 | 29 / 75 / 1136 | 1027 / 1258 / 6940 | 31.2 / 1104.4 | 4.3 |
| 1s | 2 | 44964 | 25,24,24,24,24 | 49,47,47,48,79 | 36 / 68 / 1054 | 1023 / 1262 / 6940 | 28.8 / 1119.1 | 3.5 |

The gap after a pause follows the timeout. No setting caused a false election, though 22 s runs cannot show rare ones.
Pass 1 at 50ms and 100ms was slow, with a late generator: probably the host, but the wait was not measured run by run.

**200 ms stays the default.** On one quiet machine 100 ms would halve the figure that matters most. But on separate machines, round trips reached 50 ms under load, and there were
elections that no fault called for even at 200. Where the network has room, `--failure-timeout 100ms` is worth trying.
