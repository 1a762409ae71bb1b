# The figures of 0.2.0

On shared connections, the p99 at 45,000 operations a second fell from 0.1.0's 61 ms to 12, and an overloaded group carried three times as much.
**The failover missed its aim of 100 ms in all three runs, and showed no gain on 0.1.0:** its worst `p99_next_5s` was 117, 363 and 175, against 171, 174 and 140. Its median p50 halved.
**At 250,000 a second for a minute, every run refused calls.** Failovers at 225,000 made callers wait for seconds. No run broke a promise.

## Method

Each section is from a fresh virtual machine with 32 cores (AMD EPYC), 128 GiB and one disk, which ran nothing else. Its host had other tenants. No run is left out or was repeated.

Times are in ms. `d` (decided) and `s` (saved) are p50/p99/the worst second's p99. `a` (applied) and `b` (started) are p50/p99, and `late` is the generator's p99.
`c` is the cores of replicas+gateways+lab. `v`, `e` and `r` count violations, elections and refusals. Then come the row's wall time, and `st`, the mean of the cores that the host stole during it.
A `p99` line gives each second's p99 to decided, from second 0. Faults came at 5, 21, 37, 53 and 69 s, and lasted 8 s. No caller got an error in any failover run.

## Against 0.1.0

The servers of `1ceb87d` (old) and `92807d5b` (new) took turns, three times, both under the new lab. Only the new ran the last command.

```sh
run() { NEW/scripts/benchmark --lab NEW/target/release/gavel-lab --gavel target/release/gavel --threads 0 "$@"; }
run D F I A@450000 --seconds 5 --warmup 2
run tallowbrook-failover --set cluster.shard_sync=false
run A@250000
```

```text
old, round 1
D 44.9k/s d 16.1/60.7/76 a 28.9/72 s 7.69/46.2/65.9 b 7.92/46.7 late 0.62 c 12.2+0+5.18 v 0 e 0 r 0 12s st 0.23
F 149/s d 4.28/5.89/6.28 a 4.33/6.03 s 2.17/3.42/3.88 b 2.21/3.32 late 0.25 c 1.8+0+0.1 v 0 e 0 r 0 9s st 0.00
I 4972/s s 2.9/4.11/4.28 b 2.89/4.1 late 1.1 c 3.22+0+0.4 v 0 e 0 r 0 9s st 0.00
A@450000 111.0k/s d 12.0k/22.0k/23.9k a 12.0k/22.0k s 11.7k/22.0k/23.8k b 11.8k/22.0k late 41.5 c 13.2+0+7.61 v 0 e 0 r 2893.3k 42s st 0.33
tallowbrook-failover 45.0k/s d 53.8/138/226 a 65.5/147 s 26.7/85.1/192 b 26.5/79 late 16.4 kill 95.7 pause 121 isolate 171 split 165 deafen 156 c 6.12+7.41+10.8 v 0 e 5 r 0 126s st 0.16
p99 125 99 122 102 136 90 78 98 120 77 81 106 97 146 208 160 107 133 98 94 150 168 74 66 102 74 60 78 71 109 116 124 175 186 127 125 160 226 76 101 105 72 69 102 141 101 98 80 130 117 106 128 126 195 159 107 98 77 87 81 95 104 108 97 78 118 86 101 89 196 78 81 117 144 73 79 72 152 129 94 85 141 147 112 101

new, round 1
D 44.9k/s d 6.65/10.9/20.2 a 17.9/44.5 s 3.24/5.65/11 b 3.46/5.96 late 0.44 c 7.43+0+5.04 v 0 e 0 r 0 11s st 0.01
F 149/s d 3.34/5.09/5.4 a 3.43/4.97 s 1.55/2.58/2.9 b 1.57/2.55 late 0.25 c 1.28+0+0.099 v 0 e 0 r 0 9s st 0.00
I 4973/s s 2.3/3.42/3.5 b 2.36/3.49 late 1.08 c 1.54+0+0.31 v 0 e 0 r 0 9s st 0.00
A@450000 335.1k/s d 76.4/6300/6687 a 88.6/6297 s 30.6/5993/6490 b 32.3/5988 late 2.94 c 15.1+0+8.74 v 0 e 0 r 1135.3k 21s st 0.25
tallowbrook-failover 45.0k/s d 24.7/114/193 a 37.9/113 s 11.7/95.6/178 b 11.5/66.2 late 24.5 kill 117 pause 74.7 isolate 99.1 split 81 deafen 80.5 c 5.5+8.07+11.9 v 0 e 5 r 0 123s st 0.05
p99 91 78 118 120 105 141 116 86 44 74 95 92 75 116 116 146 169 97 120 173 145 101 46 78 50 43 55 52 57 64 51 70 57 65 82 168 193 133 103 45 88 85 84 66 92 63 72 91 113 105 76 73 129 98 65 46 68 103 55 43 45 41 70 91 94 72 66 165 164 121 45 55 65 55 50 45 51 51 95 77 109 125 98 59 77
A@250000 248.4k/s d 30.1/2936/8791 a 33.2/2930 s 13/255/4042 b 14.3/240 late 1.42 c 12.7+0+6.53 v 0 e 0 r 723.3k 104s st 0.04

old, round 2
D 44.9k/s d 15/202/230 a 33.8/207 s 6.58/123/134 b 7.05/103 late 0.47 c 11.9+0+5.15 v 0 e 0 r 0 11s st 0.03
F 149/s d 4.53/6.37/6.61 a 4.63/6.45 s 2.28/3.38/3.62 b 2.23/3.71 late 0.24 c 1.9+0+0.11 v 0 e 0 r 0 9s st 0.00
I 4972/s s 2.67/3.81/3.92 b 2.67/3.8 late 1.1 c 3.31+0+0.41 v 0 e 0 r 0 9s st 0.00
A@450000 97.6k/s d 13.7k/25.1k/26.8k a 13.7k/25.1k s 13.4k/25.0k/26.8k b 13.4k/25.0k late 1.55 c 11.7+0+5.99 v 0 e 0 r 2927.5k 44s st 0.01
tallowbrook-failover 45.0k/s d 51.4/116/204 a 63.1/128 s 25.6/69.5/139 b 25.2/67.9 late 12.6 kill 85.7 pause 120 isolate 174 split 138 deafen 124 c 5.97+7.61+11.1 v 0 e 5 r 0 128s st 0.09
p99 84 109 105 82 86 79 89 88 89 77 76 82 119 129 105 77 87 97 110 107 163 162 71 62 64 68 75 74 66 81 94 146 120 118 109 134 120 204 86 81 86 90 80 72 78 72 110 103 109 90 118 132 132 190 97 85 90 91 72 77 76 119 96 107 102 96 103 111 95 171 80 85 71 89 105 77 85 89 110 102 96 93 93 140 96

new, round 2
D 44.9k/s d 7.02/11.7/18.8 a 18.3/45 s 3.39/5.85/10.9 b 3.65/6.25 late 0.45 c 7.83+0+5.35 v 0 e 0 r 0 11s st 0.01
F 149/s d 3.65/5.06/5.26 a 3.77/5.35 s 1.81/2.8/3.24 b 1.82/2.9 late 0.32 c 1.4+0+0.11 v 0 e 0 r 0 9s st 0.00
I 4974/s s 2.38/3.53/3.58 b 2.46/3.62 late 1.09 c 1.64+0+0.35 v 0 e 0 r 0 9s st 0.00
A@450000 264.4k/s d 3023/7018/8389 a 3018/7019 s 51/6507/6727 b 57/6503 late 2.48 c 14.3+0+9.02 v 0 e 0 r 1933.4k 24s st 0.64
tallowbrook-failover 45.0k/s d 46.4/372/1012 a 56.3/299 s 22.7/353/998 b 20.4/249 late 162 kill 179 pause 363 isolate 192 split 308 deafen 221 c 5.55+7.89+11.3 v 0 e 5 r 0 125s st 0.33
p99 441 278 159 210 161 170 206 126 125 70 137 133 53 105 111 333 664 664 163 269 224 414 286 250 245 158 113 169 173 324 294 237 169 119 232 173 92 279 283 112 105 101 131 184 139 242 276 161 142 248 275 148 296 174 292 331 282 379 416 470 243 106 274 384 229 146 196 221 426 214 168 120 275 162 121 77 84 180 541 947 1012 433 183 172 209
A@250000 250.1k/s d 25.9/222/2308 a 28.6/215 s 12.2/87.8/701 b 12.5/69.5 late 1.38 c 12.4+0+6.56 v 0 e 0 r 143.1k 101s st 0.01

old, round 3
D 44.9k/s d 11.1/29.4/38.6 a 23.2/50.8 s 5.24/20.2/36.3 b 5.23/17 late 0.47 c 12.7+0+5.33 v 0 e 0 r 0 11s st 0.02
F 149/s d 3.97/5.48/6.09 a 4.04/5.73 s 2/3.05/3.83 b 2.05/3.23 late 0.26 c 1.72+0+0.095 v 0 e 0 r 0 9s st 0.00
I 4973/s s 2.75/3.93/4.2 b 2.74/3.94 late 1.1 c 3.2+0+0.39 v 0 e 0 r 0 9s st 0.00
A@450000 112.6k/s d 10.0k/21.4k/23.9k a 10.2k/21.4k s 9587/21.4k/23.9k b 9684/21.4k late 1.56 c 12.6+0+6.67 v 0 e 0 r 2754.3k 42s st 0.06
tallowbrook-failover 45.0k/s d 43.1/106/185 a 55.2/118 s 21.6/62.1/137 b 21.3/61.7 late 10.2 kill 69.9 pause 123 isolate 140 split 137 deafen 127 c 6.09+7.6+11.1 v 0 e 5 r 0 127s st 0.02
p99 95 85 79 76 114 77 68 63 57 72 62 91 87 98 82 124 73 71 73 81 165 169 65 59 66 63 66 54 68 75 118 136 118 80 137 123 80 166 76 63 62 64 62 69 67 56 75 71 76 91 107 135 84 185 102 88 60 57 66 64 63 62 75 84 87 92 78 71 82 173 89 77 65 67 59 63 57 75 101 82 80 77 76 78 79

new, round 3
D 44.9k/s d 7.24/13.5/23.6 a 18.6/45.5 s 3.41/7.07/16.6 b 3.72/7.38 late 0.45 c 7.7+0+5.26 v 0 e 0 r 0 11s st 0.01
F 149/s d 3.15/4.61/4.95 a 3.23/4.76 s 1.5/2.4/2.52 b 1.53/2.44 late 0.25 c 1.23+0+0.09 v 0 e 0 r 0 9s st 0.00
I 4973/s s 2.29/3.42/3.58 b 2.36/3.53 late 1.09 c 1.57+0+0.33 v 0 e 0 r 0 9s st 0.00
A@450000 334.2k/s d 252/5393/6845 a 261/5401 s 39.2/4358/4660 b 45.4/4346 late 2.55 c 15.2+0+8.96 v 0 e 0 r 1281.9k 20s st 0.09
tallowbrook-failover 45.0k/s d 21.7/110/227 a 35/100 s 10.2/95.6/227 b 10.3/63.8 late 23.6 kill 37.9 pause 54.9 isolate 175 split 76.1 deafen 57.3 c 5.48+7.98+11.9 v 0 e 5 r 0 124s st 0.05
p99 62 43 55 56 71 38 46 31 35 40 46 38 35 47 60 94 75 55 62 65 78 89 46 47 36 43 102 41 43 60 57 83 58 104 175 139 102 110 57 223 130 86 68 144 137 58 75 119 183 126 102 121 162 87 45 135 43 45 40 43 39 32 58 144 76 47 105 55 40 79 42 57 41 46 73 69 57 227 201 50 39 54 96 121 50
A@250000 250.0k/s d 28.8/1202/4421 a 32.1/1204 s 12.9/81.6/3085 b 13.6/76.6 late 1.73 c 12.6+0+6.49 v 0 e 0 r 341.7k 104s st 0.31
```

[Shortened runs of earlier code](failover-and-capacity-against-0-1-0.md) had the worst p99 at half of 0.1.0's. That did not hold here. The new p99 is as high between faults as after them, and the generator was later than beside the old servers in every round.
In round 2 it was 162 ms late, and the host stole most. These runs cannot tell whether the length, the machine or a later commit made the difference. Nothing was profiled.

## Failovers at five times the peak, and single runs

These are of `86a660f7`.

```sh
scripts/benchmark tenfold-failover --threads 0                        # three times
scripts/benchmark C@450000 I-idle --seconds 5 --warmup 2 --threads 0
scripts/benchmark H --seconds 9 --warmup 2 --threads 0
```

```text
tenfold-failover 225.1k/s d 94.2/9432/23.8k a 107/9392 s 34.6/1096/9996 b 43.2/1116 late 2.52 kill 62.6 pause 19.1k isolate 6269 split 364 deafen 571 c 11+0+6.02 v 0 e 5 r 2500.9k 138s st 0.58
p99 58 54 61 61 76 77 55 47 43 44 75 51 115 4896 14411 22439 23760 19836 19736 19794 20607 20090 19178 19267 19049 15585 12291 17822 12284 11841 11413 10705 10130 9556 8625 8490 8224 7377 6788 5799 802 825 475 310 332 90 64 63 50 46 42 44 51 558 55 43 53 43 47 45 48 44 89 76 63 154 173 269 650 432 172 778 375 127 171 155 94 1812 2433 2747 2199 1382 503 124 41
tenfold-failover 225.0k/s d 31.1/1413/3938 a 35.2/1475 s 14.3/369/3374 b 16/391 late 1.49 kill 38.9 pause 236 isolate 816 split 241 deafen 1840 c 10.2+0+5.69 v 0 e 5 r 718.8k 138s st 0.05
p99 38 38 34 36 44 46 36 38 34 40 45 60 40 53 47 43 36 35 38 37 41 323 41 42 40 42 39 39 41 68 108 138 320 331 245 2410 2164 1261 354 74 145 106 68 141 116 45 78 44 37 38 51 45 38 431 38 41 38 39 38 41 44 38 50 49 42 258 540 795 251 307 156 2293 1831 1079 202 98 166 3938 3827 3129 1769 1186 181 35 36
tenfold-failover 225.0k/s d 28.8/1984/5256 a 32.2/1970 s 14.1/241/2274 b 14.7/242 late 1.49 kill 42.9 pause 242 isolate 2238 split 288 deafen 3090 c 10.4+0+5.82 v 0 e 5 r 934.1k 136s st 0.03
p99 33 36 36 36 49 41 36 34 44 47 46 39 32 56 40 42 34 34 35 32 39 309 35 37 37 36 35 36 34 155 160 2158 4296 5256 5195 4512 3611 2701 2051 963 679 239 225 410 115 43 49 36 35 38 43 42 35 535 39 42 37 36 40 39 43 40 48 158 374 188 360 496 399 328 141 2811 3682 3174 2087 1462 561 95 115 38 40 32 33 38 33
C@450000 379.3k/s d 768/2726/2777 a 775/2726 s 730/2692/2732 b 734/2684 late 6.03 logs in memory c 12.2+0+4.16 v 0 e 0 r 0 19s st 0.02
H 59.8k/s d 8.8/23.2/26.5 a 18.2/44.9 s 3.99/12.3/15.5 b 4.32/12.2 late 0.43 c 8.04+0+5.48 v 0 e 0 r 0 15s st 0.01
I-idle 0/s late 0 c 0.081+0+0.001 v 0 e 0 r 0 9s st 0.00
```

A fault that met a calm group cost one second with a p99 of at most 558 ms. **The long waits began between faults.**
In the first run they began at 13 s, when the killed replica was started again. In the others they began at 29 s, when the paused one woke. All three slowed again from 63 to 65 s, soon after the split healed.
So a replica that catches up is the first suspect. The second is the shared disk, whose syncs have [slowed with no fault](overload-and-heavy-loads.md) at such rates. Neither was tested.

Rows B, E, G and J, `A@150000`, `A-users` and `deep-due` were planned, and not run for lack of time.
