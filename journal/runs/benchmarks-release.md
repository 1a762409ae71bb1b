# The release's runs on one machine

These follow [the earlier runs](benchmarks.md), and use their notation. Since then Gavel has gained metrics, times in histories, traces, a new accept loop and TLS.

Machine: an otherwise idle 32-vCPU AMD EPYC VM, a fresh one for each of parts 1 and 2 and for each set in part 3; release builds. The first had 125 GiB, Linux 6.18.44, ext4 and 20,000 files a process
(the details were not read on the others). The host has other tenants. "CPU wait" is the seconds that the vCPUs, summed, waited for the host.
Every run is listed, and none was repeated for a better figure. Times are ms; pairs are p50 / p99. A fault's cell is gap / p99_next_5s / normal_after;
">" means that it never became normal while watched. Every run that started passed its check, with 0 unanswered and 0 unforced aborts.

`RUN x` stands for `gavel-lab run workloads/tallowbrook-x.toml --out /tmp/o --set cluster.shard_sync=false`. "TLS" adds `--set cluster.tls=true`, which also turns on tokens.

## Part 1: what the features cost. `588b1a4` (before) and `f06977f` (after) alternately, each with its own lab

A round ran the peak, then tenfold, and then, after only, the peak with TLS. No run had a leader change.
CPU wait for rounds 1, 2, 3 (a commit's workloads together): before 7.1, 4.2, 2.1 s; after 32.4, 7.0, 19.5 s.

### Peak (row C)
`RUN peak --set drain_s=20 --set duration_s=15 --set warmup_s=5`

| run | tx/s | jobs/s | decided | started | generator late | replicas' CPU s | lab's CPU s |
|---|---|---|---|---|---|---|---|
| before 1 | 30000 | 15005 | 30.2 / 62.7 | 14.9 / 39.4 | 0.2 / 3.7 | 171.6 | 206.6 |
| before 2 | 29991 | 15007 | 27.0 / 62.7 | 13.2 / 38.7 | 0.2 / 3.5 | 164.4 | 203.7 |
| before 3 | 30007 | 15010 | 25.9 / 53.4 | 12.6 / 33.6 | 0.2 / 3.3 | 165.7 | 204.4 |
| after 1 | 29995 | 15006 | 41.0 / 98.4 | 20.0 / 59.7 | 0.2 / 4.3 | 157.7 | 202.4 |
| after 2 | 30029 | 15011 | 29.0 / 59.9 | 14.2 / 37.1 | 0.2 / 3.6 | 165.6 | 205.9 |
| after 3 | 30002 | 15009 | 29.9 / 63.4 | 14.6 / 39.1 | 0.2 / 3.7 | 165.0 | 205.9 |
| TLS 1 | 29987 | 15002 | 40.0 / 88.4 | 19.4 / 54.3 | 0.2 / 4.3 | 168.0 | 213.2 |
| TLS 2 | 30017 | 15013 | 36.2 / 73.1 | 17.8 / 45.1 | 0.2 / 4.1 | 171.7 | 216.3 |
| TLS 3 | 30002 | 15005 | 49.8 / 100.2 | 24.9 / 61.1 | 0.2 / 4.8 | 166.5 | 216.0 |

The features show no cost that three runs can tell from noise. Medians, before to after: decided p50 27.0 to 29.9, p99 62.7 to 63.4; replicas' CPU 165.7 to 165.0 s.
The slowest plain run came in the round with the most CPU wait. The 25 ms target is still missed.

TLS takes the median decided p50 from 29.9 to 40.0 and p99 from 63.4 to 88.4, for 2% more CPU in the replicas and 5% more in the lab's processes, which share their cores.
The waits' ranges overlap, and TLS always ran last in its round, so the size of this is uncertain. Part 3 points the same way.

### Tenfold at 112,500 operations/s
`RUN tenfold --set drain_s=20 --set duration_s=10 --set transactions.rate=75000 --set jobs.rate=37500`

| run | tx/s | jobs/s | decided | started | generator late | replicas' CPU s | lab's CPU s |
|---|---|---|---|---|---|---|---|
| before 1 | 74882 | 37529 | 23.6 / 62.9 | 11.5 / 35.7 | 0.6 / 1.3 | 112.7 | 71.8 |
| before 2 | 74968 | 37551 | 21.9 / 52.2 | 11.2 / 33.9 | 0.6 / 1.2 | 111.8 | 71.4 |
| before 3 | 74959 | 37548 | 20.5 / 60.8 | 10.3 / 37.3 | 0.6 / 1.2 | 113.1 | 72.5 |
| after 1 | 74983 | 37550 | 23.8 / 49.1 | 11.9 / 26.9 | 0.6 / 1.3 | 111.8 | 71.2 |
| after 2 | 74913 | 37540 | 20.5 / 54.3 | 9.6 / 30.7 | 0.6 / 1.2 | 117.5 | 69.8 |
| after 3 | 74969 | 37541 | 21.9 / 68.5 | 11.2 / 42.4 | 0.6 / 1.2 | 112.4 | 71.2 |

Medians, before to after: decided p50 21.9 to 21.9, p99 60.8 to 54.3; replicas' CPU 112.7 to 112.4 s. No difference shows.

## Part 2: rows that had been run only once, at `e7990a6`

### Row B, with row H's wipe
`RUN peak --set duration_s=62 --set 'fault=[{at_s=3,do="kill",target="follower",for_s=5},{at_s=17,do="pause",target="follower",for_s=5},{at_s=31,do="stop",target="leader",for_s=5},{at_s=45,do="wipe",target="follower",for_s=1}]'`

Each run had the one leader change that was called for.

| run | CPU wait, s | tx/s | jobs/s | decided | started | generator late |
|---|---|---|---|---|---|---|
| 1 | 33.9 | 29965 | 15013 | 47.6 / 179.7 | 23.8 / 90.5 | 0.2 / 5.0 |
| 2 | 6.9 | 29975 | 15014 | 29.4 / 110.0 | 14.6 / 54.2 | 0.2 / 3.8 |
| 3 | 121.6 | 29990 | 15018 | 53.6 / 227.3 | 26.3 / 115.0 | 0.2 / 5.3 |

| run | follower killed | follower paused | leader stopped | follower wiped | the wiped one served after |
|---|---|---|---|---|---|
| 1 | 12 / 191 / >10005 | 7 / 449 / >9997 | 21 / 75 / >10006 | 13 / 291 / >6197 | 11392 |
| 2 | 22 / 177 / 661 | 8 / 384 / 2104 | 21 / 58 / 2351 | 21 / 140 / >6003 | 4450 |
| 3 | 26 / 240 / >10005 | 5 / 468 / >10001 | 21 / 109 / >10002 | 16 / 260 / >6044 | 9861 |

A follower's 500 ms is met in every run. A stopped leader's 100 ms is **missed in run 3**. Only one fault of the twelve was normal again within 2 s.
The wiped replica served within 20 s each time, but p99 50 meanwhile is missed.

### The retry storm (row H)
`gavel-lab run workloads/retry-storm.toml --out /tmp/o --set cluster.shard_sync=false`

CPU wait for rounds 1, 2, 3 (this and row F together): 10.7, 18.8, 10.5 s. Each run had 20,000 clients waiting and one leader change, and met the workload's four expectations.

| run | decided | started | operations behind | the laggard served after | the leader's pause | longest gap once resumed |
|---|---|---|---|---|---|---|
| 1 | 26.8 / 659.6 | 13.5 / 329.5 | 2,104,533 | 4998 | 256 / 1579 / 2029 | 22 |
| 2 | 28.2 / 745.2 | 14.2 / 382.8 | 2,098,475 | 5406 | 325 / 1712 / 2445 | 34 |
| 3 | 27.0 / 674.1 | 13.6 / 358.1 | 2,102,727 | 4822 | 286 / 1621 / 2134 | 26 |

Two million operations are made up well within 20 s. p99 50 meanwhile is missed, as before.

### Row F
`RUN tenfold --set duration_s=85 --set transactions.rate=40000 --set jobs.rate=20000 --set 'phase=[{at_s=10,rate_factor=5},{at_s=70,rate_factor=1}]' --set keys.abandon=1.0`

| figure | run 1 | run 2 | run 3 |
|---|---|---|---|
| answered/s in the overload | 144,613 | 143,128 | 143,709 |
| its worst and best second | 58k, 186k | 33k, 171k | 112k, 170k |
| keys on record, of 19,799,965; none was in doubt and absent | 10,551,988 | 10,457,187 | 10,487,510 |
| refusals (by subtraction) | 9,247,977 | 9,342,778 | 9,312,455 |
| leader changes | 0 | 0 | 0 |
| whole run: decided | 582 / 2197 | 573 / 1794 | 553 / 1996 |
| whole run: started | 421 / 1478 | 421 / 1409 | 390 / 1817 |
| the largest replica's peak RSS, MiB | 1600 | 1531 | 1518 |

| run | decided p99, each second before | and each second after |
|---|---|---|
| 1 | 32,22,19,29,29,22,16,32,24,23 | 422,32,77,113,35,33,44,33,42,35,38,41,51,32,53 |
| 2 | 28,38,19,30,34,31,13,26,64,28 | 511,36,44,31,35,42,52,38,46,39,47,63,49,45,47 |
| 3 | 27,33,18,31,33,34,16,39,37,39 | 335,28,31,30,19,36,38,52,40,43,49,41,43,42,36 |

Row F is met: about 99% of row D's 145k (which was not measured again), no election, and p99 under 50 after 1 s, though run 1 relapsed for two seconds.
The earlier run's 116,075 came with 382 s of CPU wait, so the gain may be the host's and not the code's. Refused work was not retried.

## Part 3: failover, in full (row A), plain and with TLS alternately
`RUN failover --set drain_s=20`

A first set of six never started: that machine lacked `nft`, and the lab said so and exited with status 2.
Each run below had the 5 leader changes that were called for, and ran no job again needlessly.

### At `7c01ae6`

| run | CPU wait, s | tx/s | jobs/s | decided | started | generator late | replicas' CPU s |
|---|---|---|---|---|---|---|---|
| plain 1 | 139.7 | 29990 | 15014 | 73.8 / 440.3 | 36.4 / 299.9 | 0.2 / 6.9 | 947.6 |
| plain 2 | 16.3 | 29996 | 15015 | 33.5 / 164.9 | 16.8 / 106.6 | 0.2 / 3.8 | 941.7 |
| plain 3 | 10.6 | 29993 | 15014 | 32.2 / 143.6 | 16.1 / 95.9 | 0.2 / 3.8 | 953.4 |
| TLS 1 | 21.8 | 29997 | 15015 | 48.5 / 218.8 | 24.2 / 131.5 | 0.2 / 10.0 | 961.8 |
| TLS 2 | 6.0 | 30000 | 15016 | 42.1 / 193.4 | 21.2 / 126.3 | 0.2 / 5.3 | 978.3 |
| TLS 3 | 3.5 | 29999 | 15016 | 41.2 / 204.0 | 20.8 / 124.2 | 0.2 / 5.9 | 989.9 |

| run | kill | pause | isolate | split | deafen | worst p99 |
|---|---|---|---|---|---|---|
| plain 1 | 15 / 82 / >13004 | 206 / 317 / >13006 | 184 / 610 / >13089 | 205 / 533 / >13054 | 207 / 402 / >13062 | 610 |
| plain 2 | 19 / 65 / 249 | 200 / 253 / 636 | 208 / 282 / 2134 | 205 / 282 / 1344 | 218 / 304 / 1648 | 304 |
| plain 3 | 24 / 57 / 144 | 205 / 249 / 539 | 208 / 276 / 1840 | 203 / 280 / 5247 | 210 / 258 / 6948 | 280 |
| TLS 1 | 44 / 92 / >13003 | 202 / 282 / >13003 | 199 / 303 / >13075 | 199 / 304 / >13043 | 211 / 284 / >13055 | 304 |
| TLS 2 | 26 / 71 / >13004 | 202 / 268 / >13000 | 197 / 296 / >13070 | 196 / 283 / >13052 | 201 / 279 / >13052 | 296 |
| TLS 3 | 18 / 70 / >13002 | 200 / 276 / >13000 | 206 / 287 / >13072 | 203 / 290 / >13043 | 200 / 293 / >13042 | 293 |

The goal (750) is met in all six, and the aim (400) in five. Plain 1 missed it, with six times the CPU wait of any other; its p99 had risen to about 650 before the isolation began.
"Normal within 2 s" is missed by 8 of 15 plain faults, and by all 15 with TLS, where no second's decided p99 was under 50, with a fault or without.
TLS does not lengthen the gaps. It takes the median decided p50 from 33.5 to 42.1, and the replicas' CPU up by 3%.

### At `e13c90e`, on a busier host

After `7c01ae6`, crowded fronts were made to hold requests for longer, which bears on a failover, so the set was run on that code too.
This VM waited far more for its host, in every run.

| run | CPU wait, s | tx/s | jobs/s | decided | started | generator late | replicas' CPU s |
|---|---|---|---|---|---|---|---|
| plain 1 | 110.7 | 30011 | 15020 | 51.0 / 232.1 | 25.4 / 147.0 | 0.2 / 4.7 | 944.0 |
| plain 2 | 150.4 | 29981 | 15012 | 45.6 / 318.9 | 22.9 / 203.1 | 0.2 / 6.8 | 900.3 |
| plain 3 | 87.8 | 30002 | 15016 | 47.1 / 205.1 | 23.2 / 124.3 | 0.2 / 4.9 | 901.3 |
| TLS 1 | 282.3 | 29804 | 14940 | 107.8 / 867.3 | 51.3 / 617.4 | 0.3 / 378.9 | 930.5 |
| TLS 2 | 375.9 | 29974 | 15010 | 121.4 / 1261.1 | 58.5 / 852.5 | 0.5 / 252.1 | 904.6 |
| TLS 3 | 465.5 | 29972 | 15010 | 124.1 / 843.0 | 58.3 / 515.6 | 0.5 / 110.6 | 883.5 |

| run | kill | pause | isolate | split | deafen | worst p99 |
|---|---|---|---|---|---|---|
| plain 1 | 25 / 139 / >13002 | 200 / 356 / >13004 | 196 / 311 / >13110 | 216 / 354 / >13061 | 209 / 295 / >13044 | 356 |
| plain 2 | 21 / 87 / >13003 | 207 / 282 / >13007 | 199 / 312 / >13066 | 217 / 320 / >13047 | 203 / 275 / >13052 | 320 |
| plain 3 | 22 / 77 / >13003 | 204 / 279 / >13002 | 200 / 297 / >13074 | 218 / 342 / >13046 | 187 / 289 / >13041 | 342 |
| TLS 1 | 21 / 186 / >13005 | 202 / 314 / >13001 | 184 / 431 / >13080 | 197 / 522 / >13041 | 192 / 335 / >13046 | 522 |
| TLS 2 | 23 / 151 / >13003 | 177 / 357 / >13010 | 199 / 321 / >13089 | 180 / 514 / >13054 | 115 / 701 / >13104 | 701 |
| TLS 3 | 22 / 171 / >13005 | 200 / 322 / >13003 | 197 / 343 / >13087 | 211 / 507 / >13047 | 168 / 491 / >13049 | 507 |

The goal (750) is met in all six. The aim (400) is met by the plain runs and missed by all with TLS. None of the 30 faults became normal.
The worst seconds fell outside the five that the figure covers, mostly after a fault was lifted: a decided p99 of 887 plain, and 1,651, 2,138 and 1,380 with TLS.
The gaps are no longer than before. The waits are, and were so before the first fault too; with TLS the generator itself was late, so the machine was at its limit.
The host is the likely cause, but the two commits were not run alternately on one machine, so these runs do not rule out the change.

## Part 4: what pacing costs. `7c01ae6` (before) and `21fa6ce` (after) alternately

A round was `RUN failover`; `RUN peak` for 12 s after 5; `RUN tenfold` at 75,000 and 37,500 a second for 8 s after 2; and the same at 200,000 and 100,000 with `keys.abandon=1.0`. All had `drain_s=20`.

| round | CPU wait, s | failover: decided | kill, pause, isolate, split, deafen | peak: decided | started | 112,500/s: decided | overload: operations/s |
|---|--:|---|---|---|---|---|--:|
| before 1 | 421 | 101 / 546 | 284, 381, 355, 761, 421 | 85 / 219 | 41 / 122 | 95 / 769 | 117,063 |
| after 1 | 132 | 51 / 204 | 137, 300, 297, 284, 270 | 36 / 79 | 17 / 48 | 24 / 440 | 134,857 |
| before 2 | 25 | 34 / 170 | 74, 297, 278, 282, 274 | 29 / 69 | 14 / 42 | 20 / 164 | 150,430 |
| after 2 | 47 | 45 / 183 | 69, 289, 315, 301, 285 | 32 / 74 | 15 / 44 | 20 / 73 | 148,038 |
| before 3 | 28 | 31 / 151 | 59, 261, 279, 275, 262 | 36 / 78 | 18 / 48 | 20 / 52 | 149,382 |
| after 3 | 32 | 43 / 271 | 74, 292, 284, 284, 273 | 30 / 66 | 15 / 40 | 24 / 514 | 160,015 |

The worst figure after a fault is unchanged, so the 507 to 701 of `e13c90e` was probably its host. Over a run with faults, p50 is about 12 ms longer, presumably because the pace takes seconds to fall.
No fault was "normal" again afterwards, where five of the quiet rounds' ten had been within 2 s. At 112,500 a second, two of the three p99s are far worse than the quiet rounds before. We do not know whether that is the pace or the host.

## Part 5: two replicas down, at `21fa6ce`

`RUN peak --set 'fault=[{at_s=0,do="kill",target="follower",count=2,for_s=30}]'`, on the idle 32-core machine that we develop on. Decided: 24 / 108, 26 / 217 and 28 / 150, the kill included.
The median second's p99 was 44, 48 and 49. All three carried the whole load, with no election, and passed their checks.

## Part 6: the last runs

At `5b71154`, on the machine that we then developed on, `RUN failover` gave 96, 665, 329, 307, 278 (decided 52 / 338) and 35, 276, 283, 285, 248 (22 / 140). Row B's one run gave 268, 372, 66 and 215. That machine was then lost.

The next had as many cores, but its host took about 38% of their time under the lab's load, and 3% under plain busy loops. So we think that it was slow to wake an idle core.

| at `0544981` | CPU wait, s | decided | kill, pause, isolate, split, deafen |
|---|--:|---|---|
| failover 1 | 2,216 | 2226 / 9802 | 2315, 3862, 7191, 6732, 13302 |
| failover 2 | 2,257 | 1958 / 8204 | 2224, 3537, 3386, 13347, 8093 |
| failover 3 | 2,020 | 1287 / 4090 | 1959, 4350, 1521, 3438, 5858 |
| with a busy loop of the lowest priority on each core | 155 | 666 / 2586 | 2701, 1845, 978, 981, 1284 |

To tell the machine from the code, `RUN peak` was run there for 12 s after 5, alternately. Both are overloaded alike, and all six passed their checks. That rules out only a large change.

| decided, and CPU wait in s | 1 | 2 | 3 |
|---|---|---|---|
| `21fa6ce` | 1550 / 4518, 800 | 1306 / 2666, 825 | 1518 / 3338, 773 |
| `c05c299` | 1823 / 3641, 1,149 | 1349 / 3553, 962 | 1183 / 2768, 1,193 |

### Overload, with every refusal retried

| where | load | what happened |
|---|---|---|
| that machine, `0f6101a`, with compilers beside it at times | row G | It fell behind in the eleventh minute, and was stopped unchecked eight minutes after the load had ended. One replica was then answering 1,800 a second, and refusing 70,000 |
| the same, with a compiler throughout | the peak, and three times that for 30 s | Under 2,000 a second from the first second, before the overload began. The load took 12 cores, and the five replicas 1.8. It failed its check: 6.2 million unanswered, and 354,162 timed out |
| the same, by itself, `0544981` | tenfold's 64 connections, at 300,000 a second for 20 s | About 69,000 a second throughout, no election, and all answered in the end. It passed |
| 106 machines, `0f6101a` | the peak, three times that for 30 s, and then half | 74,000 to 85,000 a second, beside up to 303,000 refusals. No election, and clear 40 s later. It passed |

**Wrong guess:** that a low priority would keep a compiler out of a benchmark's way. Linux shares the processors between terminals first.

We had taken the first two for a storm of retries that the replicas could not survive, and were about to change the budget in all three SDKs. The last run says otherwise, where the load has processors of its own.
It is still true that retries grow with the backlog, since a call that has waited about 32 s goes whatever the budget. We would next let the least-refused call go first, and drop that rule.
