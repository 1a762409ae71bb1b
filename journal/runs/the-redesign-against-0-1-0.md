# The redesign against 0.1.0

The redesign (`e6af3797`, "new") carried 2.6 times as much as `1ceb87d` ("old"), and nearly halved the p50 at 45,000 operations a second on shared connections.
**With 22,600 connections it gained nothing, and may be worse:** in both quiet rounds its p99 was higher. Its one failover run had a worst p99 of 605 ms, where the aim is 100.

## Method

The two commits' servers took turns on a 32-core virtual machine (AMD EPYC), both driven by the new lab. **Rows lasted 6 s, not their usual 30 or 60.**

```sh
NEW/scripts/benchmark --lab NEW/target/release/gavel-lab --gavel target/release/gavel --threads 0 \
    ROW --seconds 6 --warmup 2 --set drain_s=10
```

The machine ran nothing else, but its host was busy in round 1. The cores waited for the host for 385, 3 and 2 s in the old commit's rounds, and 740, 14 and 13 s in the new one's.

## Every run

Times are in ms. `d` (decided) and `s` (saved) are p50/p99/the worst second's p99, and `a` (applied) is p50/p99. `late` is the generator's p99.
`c` is the cores of replicas+gateways+lab. `v`, `e` and `r` count violations, elections and refusals.

```text
old, round 1
D 44.9k/s d 52.5/109/136 a 63.5/122 s 26.6/79/103 late 3.56 c 8.81+0+5.17 v 0 e 0 r 0
E 36.2k/s d 1591/5454/6739 a 1442/4706 s 988/5029/6227 late 1348 c 4.73+5.86+10.8 v 0 e 0 r 108.5k
F 150/s d 5.88/87.1/111 a 6.01/88.8 s 2.92/50.5/64.6 late 3.94 c 2.17+0+0.18 v 0 e 0 r 0
I 4990/s s 4.74/45.2/53.1 late 5.37 c 2.37+0+0.46 v 0 e 0 r 0
A@140000 98.2k/s d 867/8100/8853 a 932/8113 s 587/8034/8814 late 5.78 c 11+0+6.54 v 0 e 0 r 1290.5k

new, round 1
D 44.9k/s d 19.1/33.6/40.5 a 30.4/57.9 s 9.4/19.2/28.7 late 2.81 c 9.72+0+5.67 v 0 e 0 r 0
E 46.0k/s d 244/914/975 a 210/835 s 185/874/940 late 664 c 5.06+6.25+11 v 0 e 0 r 0
F 150/s d 13.4/61.9/79.1 a 14.3/62.2 s 6.84/36.2/42.8 late 3.33 c 2.14+0+0.23 v 0 e 0 r 0
I 4981/s s 3.27/5/5.92 late 1.21 c 2.54+0+0.47 v 0 e 0 r 0
A@330000 238.5k/s d 611/7712/8474 a 696/7713 s 317/7568/8377 late 187 c 13.2+0+8.98 v 0 e 0 r 2394.7k
A@225000 224.3k/s d 51.3/115/187 a 56.5/134 s 23.5/52.7/61.6 late 5.08 c 13.4+0+6.95 v 0 e 0 r 0
B@150000 106.7k/s d 643/6594/7257 a 799/6642 s 174/6256/7028 late 57.4 c 12.6+0+7.14 v work_finishes:87737 e 0 r 1039.4k FAILED
C@450000 270.0k/s d 3234/9356/10.7k a 3226/9384 s 2090/5271/5332 late 77.7 logs in memory c 14.1+0+5.09 v 0 e 0 r 846.5k
H 59.9k/s d 18.1/46.9/55.3 a 28.7/56.5 s 8.75/25.3/34.5 late 2.67 c 10.8+0+6.21 v 0 e 0 r 0
I-idle 0/s late 0 c 0.15+0+0.004 v 0 e 0 r 0

old, round 2
D 44.9k/s d 15.2/43.3/56.2 a 27.3/61 s 7.37/31.3/41.6 late 0.83 c 12.2+0+6.02 v 0 e 0 r 0
E 44.5k/s d 91.1/338/402 a 97.2/282 s 46.5/307/359 late 110 c 5.83+7.17+11.5 v 0 e 0 r 0
F 150/s d 4.76/6.63/8.25 a 4.83/6.87 s 2.42/3.97/4.83 late 0.26 c 1.91+0+0.13 v 0 e 0 r 0
I 4982/s s 2.88/4.14/4.29 late 1.12 c 3.17+0+0.42 v 0 e 0 r 0
A@140000 129.5k/s d 304/5259/6609 a 339/5268 s 152/5185/6584 late 1.57 c 11.8+0+5.31 v 0 e 0 r 954.0k

new, round 2
D 44.9k/s d 8.26/15.2/24.1 a 19.4/46.1 s 4.08/7.33/14.2 late 0.63 c 12.8+0+6.5 v 0 e 0 r 0
E 45.0k/s d 83.1/426/477 a 83.7/344 s 53.4/402/461 late 207 c 6.64+6.7+10.8 v 0 e 0 r 0
F 150/s d 4.31/5.81/7.1 a 4.41/5.87 s 2.05/2.98/3.26 late 0.29 c 1.67+0+0.14 v 0 e 0 r 0
I 4980/s s 2.75/4.04/4.15 late 1.12 c 2.25+0+0.39 v 0 e 0 r 0
A@330000 307.3k/s d 157/5398/6118 a 196/5402 s 66.3/5391/6115 late 9.58 c 15.5+0+8.75 v 0 e 0 r 921.2k
A@225000 224.5k/s d 25.1/88.1/122 a 28.7/123 s 11.1/59/71.1 late 3.3 c 15.7+0+7.39 v 0 e 0 r 0
B@150000 139.0k/s d 121/5275/6146 a 184/5274 s 29/5251/6135 late 3.04 c 15.9+0+7.63 v work_finishes:98272 e 0 r 348.4k FAILED
C@450000 320.1k/s d 1578/6591/8253 a 1672/6731 s 1117/4159/4211 late 85.3 logs in memory c 15.9+0+5.53 v 0 e 0 r 815.4k
H 59.9k/s d 9.07/23.5/29.4 a 18.4/45.2 s 4.54/13.5/19.9 late 1.13 c 13.2+0+6.87 v 0 e 0 r 0
I-idle 0/s late 0 c 0.096+0+0.002 v 0 e 0 r 0

old, round 3
D 44.7k/s d 14.4/110/159 a 28.3/134 s 6.87/77.6/118 late 0.58 c 12.3+0+5.88 v 0 e 0 r 0
E 45.1k/s d 69/180/212 a 79/190 s 35.2/137/143 late 34 c 5.82+7.25+12 v 0 e 0 r 0
F 150/s d 4.75/6.81/7.7 a 4.82/6.86 s 2.39/3.54/4.2 late 0.29 c 2.04+0+0.13 v 0 e 0 r 0
I 4981/s s 3.09/30.4/53.6 late 1.12 c 3.18+0+0.44 v 0 e 0 r 0
A@140000 115.6k/s d 392/6297/7148 a 506/6324 s 203/6223/7077 late 1.56 c 10.9+0+4.75 v 0 e 0 r 616.7k

new, round 3
D 44.9k/s d 8.19/13.2/22.8 a 19.4/46 s 3.98/6.43/13 late 0.55 c 12.9+0+6.54 v 0 e 0 r 0
E 45.2k/s d 68/309/381 a 73.1/233 s 40.6/288/358 late 97.8 c 6.82+7.03+11.4 v 0 e 0 r 0
F 150/s d 4.35/5.85/6.48 a 4.43/6.09 s 2.12/2.93/3.28 late 0.3 c 1.7+0+0.14 v 0 e 0 r 0
I 4982/s s 2.98/4.31/4.56 late 1.12 c 2.4+0+0.41 v 0 e 0 r 0
A@330000 300.5k/s d 75.2/5826/6932 a 91.9/5825 s 30.8/5809/6939 late 4.36 c 15.8+0+8.89 v 0 e 0 r 1189.0k
A@225000 224.9k/s d 24.7/136/184 a 28.1/170 s 11.2/104/147 late 2.43 c 15.9+0+7.54 v 0 e 0 r 0
B@150000 143.3k/s d 62.9/2121/2823 a 75.8/2315 s 23.2/2019/2821 late 2.06 c 16.3+0+7.4 v work_finishes:61643 e 0 r 92.4k FAILED
C@450000 324.2k/s d 1694/6375/7536 a 1698/6375 s 1141/2820/2840 late 82.3 logs in memory c 15.8+0+5.49 v 0 e 0 r 791.0k
H 59.9k/s d 9.04/23.3/29.7 a 18.6/45.3 s 4.5/12.8/18.8 late 1.11 c 13.5+0+6.98 v 0 e 0 r 0
I-idle 0/s late 0 c 0.1+0+0.002 v 0 e 0 r 0
```

**B failed `work_finishes` all three times.** A tenth of its jobs are delayed by 20 s, so they cannot finish in the 10 s drain that these runs allowed.
Whether that accounts for all of the unfinished work was not checked, and B was not run with its usual drain.

## The failover

Each of those six rounds ended with `tallowbrook-failover --set cluster.shard_sync=false`, at its own length. None started, since the machine had no `nft`.
On a second such machine, with nftables installed, there was time for one run of each commit out of the three planned.

| commit | cores' wait for the host, s | result |
| --- | --: | --- |
| old | 1,033 | timed out at 155 s, with no figures |
| new | 6 | no promise broken, with the line below |

```text
45.1k/s decided 59.4/412/641 applied 65.9/329 saved 35.2/386/617 started 28.6/282 late 188
kill 605 pause 248 isolate 188 split 217 deafen 399
cores 6.24+7.05+11.7 lab 72+129+58.9us | violations 0 elections 5 refused 0 | 124s
```

So there is no alternated comparison. Earlier, under its own lab, 0.1.0 had a p50 of 64 to 83 ms and a p99 of 181 to 250 over this workload. The new p50 is a little better, and the p99 is worse.
The generator's own p99 was 188 ms, and in row E the p99 rose with it on both commits. These runs cannot tell the servers' share of the tail from the lab's.

## Row B with its own drain

The drain of 10 s was our mistake: B delays some jobs by 20 s. With the workload's own drain, on the same product code, three runs had no violation and no election. The host was busy in the first two.

| carried a second | decided, p50 / p99 | saved, p99 | refused |
| --: | --: | --: | --: |
| 112,700 | 789 / 8,561 | 8,046 | 1,694,300 |
| 139,200 | 167 / 3,724 | 3,647 | 378,200 |
| 148,300 | 70 / 376 | 140 | 11,400 |
