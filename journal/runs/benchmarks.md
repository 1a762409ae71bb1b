# Every run on one machine: `11416dc`, and the baseline `a1ec60c`

[docs/performance.md](performance-before-gateways.md) sums these up. The old lab's load generator had no raised priority, which may account for part of its waits.

Machine: an otherwise idle 32-vCPU AMD EPYC VM, 125 GiB, Linux 6.18.44, ext4, 20,000 files a process; release builds.
Parts 1 and 2 each had a fresh VM (the details were read on the first). The host has other tenants.
"CPU wait" is the seconds that the vCPUs, summed, waited for the host during a group of runs. It was much higher in part 2.
Every run is listed, and none was repeated. Times are ms; pairs are p50 / p99. A fault's cell is gap / p99_next_5s / normal_after;
">" means that it never became normal while watched. Every run that finished passed its check. Each finished `run` had 0 unanswered and 0 unforced aborts.

`RUN x` stands for `gavel-lab run workloads/tallowbrook-x.toml --out /tmp/o --set cluster.shard_sync=false`.

## Part 1: old and new alternately, each with its own lab

CPU wait for rounds 1, 2, 3 (all three workloads together): old 76, 3, 13 s; new 23, 31, 6 s.

### Peak (row C)
`RUN peak --set drain_s=20 --set duration_s=15 --set warmup_s=5`

| run | tx/s | jobs/s | decided | started | generator late | leader changes |
|---|---|---|---|---|---|---|
| old 1 | 29942 | 15001 | 148.4 / 362.9 | 79.0 / 211.1 | 0.92 / 21.4 | 0 |
| old 2 | 29971 | 14997 | 90.7 / 169.1 | 47.6 / 104.2 | 0.62 / 14.4 | 0 |
| old 3 | 30048 | 15006 | 100.3 / 255.4 | 52.7 / 134.6 | 0.69 / 17.2 | 0 |
| new 1 | 29995 | 15005 | 24.5 / 51.5 | 12.0 / 32.5 | 0.17 / 3.3 | 0 |
| new 2 | 29993 | 15007 | 25.5 / 52.4 | 12.5 / 33.2 | 0.17 / 3.3 | 0 |
| new 3 | 29993 | 15005 | 27.3 / 56.2 | 13.3 / 34.9 | 0.18 / 3.5 | 0 |

Median p99, old to new: decided 255.4 to 52.4 (4.9x); started 134.6 to 33.2 (4.1x). The 25 ms target is missed.

### Tenfold at 112,500 operations/s
`RUN tenfold --set drain_s=20 --set duration_s=10 --set transactions.rate=75000 --set jobs.rate=37500`

| run | tx/s | jobs/s | decided | started | generator late | leader changes |
|---|---|---|---|---|---|---|
| old 1 | 73990 | 37432 | 131.4 / 252.4 | 66.0 / 142.5 | 0.17 / 0.99 | 0 |
| old 2 | 74113 | 37343 | 135.8 / 273.9 | 66.3 / 158.6 | 0.17 / 0.83 | 0 |
| old 3 | 72545 | 36832 | 409.9 / 800.5 | 198.7 / 389.0 | 0.18 / 1.51 | 0 |
| new 1 | 74963 | 37546 | 16.8 / 114.7 | 8.7 / 92.2 | 0.61 / 1.19 | 0 |
| new 2 | 74928 | 37532 | 16.7 / 52.1 | 8.9 / 37.5 | 0.61 / 1.20 | 0 |
| new 3 | 75075 | 37567 | 20.9 / 129.5 | 10.2 / 110.6 | 0.61 / 1.19 | 0 |

Median decided, old to new: p50 135.8 to 16.8 (8.1x); p99 273.9 to 114.7 (2.4x).

### Failover, in full (row A)
`timeout 170 RUN failover --set drain_s=20`

Old 1 gave **no report**: it went through the faults, drained from 101.7 s to 138 s, and was still reading keys back at the timeout. It is unchecked.

| run | tx/s | jobs/s | decided | started | generator late | leader changes (5 called for) |
|---|---|---|---|---|---|---|
| old 2 | 29676 | 14955 | 129.9 / 1091.1 | 68.5 / 593.9 | 0.69 / 19.9 | 6 |
| old 3 | 29659 | 14897 | 153.6 / 989.6 | 80.1 / 516.3 | 0.78 / 44.8 | 6 |
| new 1 | 29997 | 15016 | 31.5 / 157.5 | 15.7 / 103.0 | 0.18 / 3.8 | 5 |
| new 2 | 29995 | 15016 | 32.9 / 161.4 | 16.3 / 114.2 | 0.18 / 3.8 | 5 |
| new 3 | 29998 | 15015 | 28.1 / 135.0 | 14.0 / 90.1 | 0.17 / 3.5 | 5 |

| run | kill | pause | isolate | split | deafen | worst p99 |
|---|---|---|---|---|---|---|
| old 2 | 111 / 261 / >13002 | 201 / 556 / >13003 | 209 / 568 / >13079 | 159 / 766 / >13040 | 460 / 1090 / >13050 | 1090 |
| old 3 | 154 / 335 / >13007 | 192 / 564 / >13000 | 231 / 644 / >13080 | 285 / 838 / >13040 | 277 / 840 / >13051 | 840 |
| new 1 | 25 / 55 / 254 | 202 / 248 / 1421 | 197 / 292 / 2143 | 202 / 273 / 650 | 202 / 280 / 1054 | 292 |
| new 2 | 28 / 79 / >13003 | 207 / 287 / 1539 | 206 / 282 / 2037 | 201 / 262 / 1055 | 209 / 275 / 1339 | 287 |
| new 3 | 29 / 61 / 338 | 207 / 249 / 804 | 205 / 269 / 764 | 204 / 276 / 2237 | 206 / 265 / 644 | 276 |

The p99 aim (400) is met. "Normal within 2 s" is missed by 4 of 15 faults, at least one in every run.
"Normal" means p99 under 50 ms, and the fault-free p99 is itself 51 to 56 ms.

## Part 2: the new commit alone

### Row E, once (CPU wait 389 s in 340 s)
`gavel-lab versus etcd --etcd /tmp/etcd --out /tmp/v` (exit 0; etcd built from go.etcd.io/etcd/server/v3@v3.7.5)

```
   11 s  etcd   step-1        9992 of   10000/s  p50   15.07 ms  p99    30.9 ms
   23 s  etcd   step-2       20005 of   20000/s  p50   53.44 ms  p99   154.5 ms
   42 s  etcd   step-3       20214 of   40000/s  p50 3522.07 ms  p99  6681.2 ms
   57 s  etcd   step-4       21738 of   28284/s  p50 1249.51 ms  p99  1979.8 ms
   69 s  etcd   step-5       21484 of   23784/s  p50  429.78 ms  p99   836.6 ms
   79 s  etcd   step-6       20694 of   21810/s  p50  273.90 ms  p99   565.5 ms
   87 s  etcd   step-7       20258 of   21810/s  p50  340.78 ms  p99   577.2 ms
   96 s  gavel  step-1       19945 of   20000/s  p50    7.83 ms  p99    12.3 ms
  117 s  gavel  step-2       92862 of  200000/s  p50 3880.05 ms  p99 10374.3 ms
  127 s  gavel  step-3       62816 of   63246/s  p50   31.37 ms  p99    54.5 ms
  138 s  gavel  step-4      109374 of  112469/s  p50   91.51 ms  p99   344.5 ms
  149 s  gavel  step-5       83578 of   84340/s  p50   54.39 ms  p99   103.3 ms
  160 s  gavel  step-6       96418 of   97394/s  p50   61.75 ms  p99   159.2 ms
  170 s  gavel  step-7      104659 of  104660/s  p50   16.76 ms  p99    42.7 ms
  181 s  gavel  step-8      112532 of  112469/s  p50   18.67 ms  p99    44.7 ms
  192 s  gavel  step-9      150885 of  149979/s  p50   40.22 ms  p99   235.8 ms
  205 s  gavel  step-10     149868 of  173193/s  p50  355.32 ms  p99  1894.8 ms
  218 s  gavel  step-11     130266 of  161169/s  p50  580.85 ms  p99  2095.3 ms
  230 s  gavel  step-12     145213 of  161169/s  p50  345.86 ms  p99  1281.8 ms
  237 s  etcd   one-client      55 of      50/s  p50    3.93 ms  p99     5.2 ms
  247 s  etcd   pause-1       5029 of    5000/s  p50   17.30 ms  p99  1184.9 ms  gap 1064 ms
  253 s  etcd   pause-2       5014 of    5000/s  p50  156.96 ms  p99  1380.9 ms  gap 1249 ms
  259 s  etcd   pause-3       4989 of    5000/s  p50   92.13 ms  p99  1233.9 ms  gap 1085 ms
  269 s  etcd   kill-1        5026 of    5000/s  p50   12.46 ms  p99   976.8 ms  gap 956 ms
  279 s  etcd   kill-2        5018 of    5000/s  p50   81.90 ms  p99  1268.7 ms  gap 1266 ms
  289 s  etcd   kill-3        4984 of    5000/s  p50  220.92 ms  p99  1334.3 ms  gap 1347 ms
  296 s  gavel  one-client      55 of      50/s  p50    3.88 ms  p99     5.2 ms
  303 s  gavel  pause-1       5027 of    5000/s  p50    7.49 ms  p99   227.3 ms  gap 228 ms
  310 s  gavel  pause-2       5016 of    5000/s  p50    6.82 ms  p99   222.8 ms  gap 209 ms
  317 s  gavel  pause-3       4983 of    5000/s  p50    7.18 ms  p99   202.6 ms  gap 209 ms
  324 s  gavel  kill-1        5006 of    5000/s  p50    7.08 ms  p99    34.8 ms  gap 12 ms
  331 s  gavel  kill-2        5028 of    5000/s  p50   20.15 ms  p99    36.8 ms  gap 25 ms
  338 s  gavel  kill-3        4976 of    5000/s  p50   23.27 ms  p99    38.4 ms  gap 18 ms
on 32 cores                    Gavel 0.1.0    etcd 3.7.5    ratio
transactions/s, sustained           150885         20005     7.54
  p99 there, ms                      235.8         154.5     1.53
  replicas' CPU s per 1,000          0.061         0.871     0.07
transactions/s, at any p99          150885         21738     6.94
one client's p50, ms                  3.88          3.93     0.99
gap after a pause, ms                  209          1085     0.19
gap after a kill, ms                    18          1266     0.01
Gavel's p99 is 12.3 ms at etcd's rate, and 10374.3 ms at ten times that
```
10x is missed: 7.5x at a higher p99, 5.6x at a lower one (step 8). The lone client and the gaps are met. Steps 4 and 8, at the same rate, show the noise.

### Row D (CPU wait 95 s in 184 s)
`RUN tenfold --set drain_s=20 --set duration_s=12 --set transactions.rate=<2/3 of offered, rounded down> --set jobs.rate=<1/3>`; no leader changes.

| offered | run | answered/s | decided | started | generator late | decided p99, each second |
|---|---|---|---|---|---|---|
| 75k | 1 | 74947 | 16.0 / 40.0 | 8.4 / 25.0 | 0.62 / 1.6 | 38,34,32,42,46,35,53,31,38,41,38,39 |
| 75k | 2 | 74945 | 12.5 / 31.3 | 6.6 / 20.3 | 0.60 / 1.3 | 31,36,25,32,29,33,32,18,33,30,31,34 |
| 110k | 1 | 109774 | 27.1 / 105.7 | 13.7 / 82.6 | 0.64 / 1.7 | 76,37,199,49,50,43,92,56,53,186,98,59 |
| 110k | 2 | 109863 | 19.6 / 70.3 | 10.1 / 46.1 | 0.62 / 1.7 | 79,57,45,38,37,53,32,58,279,60,42,54 |
| 150k | 1 | 144190 | 177.6 / 1431.8 | 125.8 / 1321.3 | 0.65 / 1.7 | 143,272,364,409,1001,1968,849,1332,1536,1425,1569,1469 |
| 150k | 2 | 145590 | 112.0 / 1563.6 | 72.1 / 1416.4 | 0.64 / 1.7 | 184,146,175,143,650,1789,1844,1573,1497,1417,1254,903 |

The highest rate tried with p99 under 50 ms is 75k; the most carried is about 145k. 450k is missed.

### Row F, once (CPU wait 382 s in 160 s)
`RUN tenfold --set duration_s=85 --set transactions.rate=40000 --set jobs.rate=20000 --set 'phase=[{at_s=10,rate_factor=5},{at_s=70,rate_factor=1}]' --set keys.abandon=1.0`

| figure | value |
|---|---|
| answered/s in the overload | 116,075: 80% of row D's 145k (79.7% of its best run), so on the line; single seconds 47k to 176k |
| keys checked / on record / in doubt and absent | 19,799,965 / 9,046,313 / 9,297 |
| refusals (derived by subtraction; the report has no such count) | 10,744,355 |
| leader changes | 0 |
| whole run: decided; started; generator late | 1432 / 7496; 935 / 6061; 0.26 / 6.9 |
| decided p99, each second before | 73,86,80,67,167,53,75,79,68,134 |
| decided in seconds 10, 20 ... 60 | 544/1594, 3259/6266, 1719/5284, 4570/6959, 2551/5090, 2190/7047 |
| decided p99, each second after | 2363,1447,843,46,35,44,36,31,37,36,22,26,48,36,24 (normal after 3 s) |
| started p99, each second after | 1991,1058,833,32,21,31,24,22,26,25,13,16,29,24,14 |
| replicas' peak RSS, MiB | 1623,1701,1785,1745,1797 |

Thousands answered in each second of the overload: 149,151,176,126,175,118,117,90,79,138,120,105,98,96,148,75,133,104,112,104,99,145,112,50,155,164,114,146,112,138,116,94,116,78,113,111,127,103,109,71,87,47,106,81,142,62,111,144,94,119,89,153,153,123,112,116,93,137,157,153; then 134,131,117,60.

The variant with retries (drain_s 120) was **not run**, for lack of time.

## The three large failures, at `4783ed1`

Once each, at full size, on another 32-core machine. All passed.

| workload | what arose | |
|---|---|---|
| `leader-stall` | 12,552 decisions undelivered; 27,773 stale messages fenced | 1,349,808 keys checked |
| `orphan-suffix` | 20,001 orphans on the disk; 20,000 absent at the end; the ex-leader led again | 1,369,808 keys checked |
| `retry-storm` | 2,105,230 operations behind; 20,000 clients waiting; longest gap once resumed 36 ms; the laggard served after 7.6 s | 3,485,858 keys checked |

In the storm, nothing was acknowledged for 416 ms after the pause, of which the election was about 250. Clients then have to dial before they can be answered.
