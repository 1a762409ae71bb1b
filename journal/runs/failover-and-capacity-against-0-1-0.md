# Failover and capacity against 0.1.0

The worst `p99_next_5s` of a shortened `tallowbrook-failover` was 125, 65 and 79 ms, against 0.1.0's 240, 164 and 173. **At full length it was 154, so the aim of 100 is not met.** Both figures over 100 followed `deafen`.
Overloaded for 5 s, the servers carried three times as much as 0.1.0's. **They did not sustain 300,000 a second for a minute, and `regions` missed its p50.** No run broke a promise.

## Method

Each section is from a fresh 32-core virtual machine (AMD EPYC) that ran nothing else. Each line is a run of `scripts/benchmark`, and none is left out.

Times are in ms. `d` (decided) and `s` (saved) are p50/p99/the worst second's p99, and `late` is the generator's p99. `c` is the replicas' cores. `e` and `r` count elections and refusals, if there were any.
`st` is the cores that the host stole, by `/proc/stat`: the mean, and the worst second, with start-up and checking included.

## Polling only for crowds

`6b6be280` had every busy loop [poll at intervals](../decisions/event-loops.md). It took turns with itself plus the change of `08356e51`, which leaves that to crowds, with `--seconds 5 --warmup 2`.

```text
always
D 44.9k/s d 7.65/20/26.5 c 7.68 st 0.1/0.2
D 44.9k/s d 7.71/16.6/23.7 c 7.89 st 0.1/0.2
D 44.9k/s d 8.33/17.4/25.6 c 8.87 st 0.1/0.4
A@225000 224.8k/s d 23.8/57.3/64 c 14.5 st 0.3/0.8
A@225000 224.9k/s d 22/61.9/69.2 c 14.1 st 0.5/1.6
A@225000 224.9k/s d 23.6/57.6/61.5 c 15.1 st 0.1/0.3
A@350000 350.6k/s d 114/2052/3643 c 16.6 r 449.8k st 0.2/0.8
A@350000 345.2k/s d 85.1/611/789 c 16 r 132.0k st 0.5/1.4
A@350000 320.4k/s d 137/2218/2965 c 16.6 r 579.9k st 0.0/0.2

only for crowds
D 44.9k/s d 7.22/11.8/16.3 c 8.04 st 0.0/0.1
D 44.9k/s d 7.44/12.5/20.6 c 8.09 st 0.0/0.1
D 44.9k/s d 7.24/12.1/19.7 c 7.95 st 0.0/0.0
A@225000 224.9k/s d 19.6/79/110 c 14.5 st 0.3/0.9
A@225000 224.7k/s d 21.1/43.7/47.4 c 14 st 0.6/2.2
A@225000 224.9k/s d 16.9/83.4/94.9 c 14.4 st 0.0/0.0
A@350000 348.4k/s d 58.4/548/773 c 15.9 r 67.5k st 0.6/2.2
A@350000 349.0k/s d 64/252/511 c 15.7 r 26.8k st 0.5/1.8
A@350000 233.2k/s d 1672/7384/8434 c 15.9 r 2573.3k st 0.0/0.1
```

The change was kept: D's p99 fell from 17 to 12, with no overlap and no more cores, and the p50 fell in eight pairs of nine. Against it, the p99 at 225,000 was higher in two pairs of three.
**The last run collapsed on a quiet host, and we do not know why.** Its jobs were saved in 76 ms at p50, while transactions took 1,672.

## Against 0.1.0

"New" is `adcdbb45` with that change. Its servers took turns with `1ceb87d`'s, under the new lab. Rows had `--seconds 5 --warmup 2`, but E warmed up for 8 s.
The failover had `--set cluster.shard_sync=false --seconds 49 --warmup 8`, with each `fault.N.for_s` at 5, and `fault.N.at_s` at 3, 13, 23, 33 and 43.

```text
old
failover 45.0k/s d 66.2/188/306 late 14.7 kill 95.5 pause 221 isolate 191 split 240 deafen 154 c 6.07 e 5 st 0.2/1.6
failover 45.0k/s d 49.5/125/214 late 14.2 kill 72.6 pause 147 isolate 148 split 142 deafen 164 c 5.86 e 5 st 0.0/0.2
failover 45.0k/s d 48.3/130/241 late 13.9 kill 72.7 pause 139 isolate 149 split 154 deafen 173 c 5.84 e 5 st 0.0/0.2
E 44.9k/s d 51.5/117/126 late 24.5 c 6.22 st 0.0/0.2
E 45.0k/s d 50.6/111/135 late 17.4 c 6.15 st 0.0/0.1
E 44.9k/s d 49.2/114/145 late 18.4 c 6.26 st 0.0/0.1
D 44.9k/s d 12.4/55.1/85.5 c 12.4 st 0.0/0.1
D 44.9k/s d 11.8/47.2/64.5 c 12.7 st 0.0/0.0
D 44.9k/s d 14.1/26.6/31.2 c 12.4 st 0.1/0.3
F 149/s d 4.17/5.82/6.3 c 1.76 st 0.0/0.0
F 149/s d 4.2/5.95/6.38 c 1.76 st 0.0/0.0
F 149/s d 4.9/6.71/6.94 c 1.97 st 0.0/0.0
I 4972/s s 2.7/3.86/3.98 c 3.18 st 0.0/0.0
I 4973/s s 2.66/3.78/3.86 c 3.27 st 0.0/0.0
I 4973/s s 2.65/3.86/4.12 c 3.16 st 0.0/0.0
A@300000 125.9k/s d 4585/13.5k/14.2k c 12.6 r 3016.8k st 0.0/0.1
A@300000 124.1k/s d 5222/13.9k/14.8k c 12 r 2931.7k st 0.0/0.0
A@300000 130.9k/s d 4692/12.3k/13.2k c 12.4 r 2920.8k st 0.0/0.0
A@450000 118.5k/s d 10.3k/22.8k/23.6k c 12.9 r 4658.8k st 0.1/0.5
A@450000 119.4k/s d 8677/20.4k/21.3k c 12.6 r 4793.9k st 0.0/0.0
A@450000 119.9k/s d 10.1k/21.7k/22.5k c 13 r 5434.7k st 0.0/0.0

new
failover 45.0k/s d 22.3/70.6/167 late 9.35 kill 53.9 pause 54.4 isolate 66.9 split 69.2 deafen 125 c 5.47 e 5 st 0.0/0.2
failover 45.0k/s d 20.3/67.2/99.8 late 8.13 kill 57.5 pause 49.5 isolate 64.7 split 52.1 deafen 56.2 c 5.49 e 5 st 0.0/0.1
failover 45.0k/s d 20.9/59.5/101 late 7.2 kill 43.5 pause 51.3 isolate 64.3 split 78.7 deafen 59 c 5.46 e 5 st 0.0/0.1
E 44.9k/s d 20.4/54.2/63.8 late 9.93 c 5.92 st 0.0/0.1
E 44.9k/s d 20.2/50.9/59.9 late 8.61 c 6.04 st 0.0/0.1
E 45.0k/s d 22.5/62.2/76.2 late 11 c 5.97 st 0.0/0.0
D 44.9k/s d 6.88/13.3/21.5 c 8.31 st 0.0/0.0
D 44.9k/s d 7.5/13.3/27.7 c 7.79 st 0.0/0.0
D 44.9k/s d 6.97/13.6/25 c 7.69 st 0.0/0.0
F 149/s d 3.29/4.64/4.65 c 1.25 st 0.0/0.0
F 149/s d 3.19/4.68/5.14 c 1.26 st 0.0/0.0
F 149/s d 3.19/4.42/4.61 c 1.25 st 0.0/0.0
I 4972/s s 2.33/3.43/3.53 c 1.58 st 0.0/0.0
I 4972/s s 2.27/3.66/6.25 c 1.54 st 0.0/0.0
I 4973/s s 2.23/3.28/3.32 c 1.5 st 0.0/0.0
A@300000 307.1k/s d 29.8/443/626 c 15.6 r 116.6k st 0.0/0.2
A@300000 297.2k/s d 26.1/316/443 c 15.7 r 31.3k st 0.1/0.2
A@300000 300.1k/s d 25.3/184/234 c 15.3 st 0.0/0.1
A@450000 361.0k/s d 259/5578/6764 c 16 r 1873.9k st 0.0/0.2
A@450000 382.7k/s d 168/5176/6003 c 16.2 r 1747.4k st 0.0/0.1
A@450000 362.0k/s d 187/5576/6036 c 15.9 r 2121.8k st 0.0/0.1
```

## Single runs of `1a85561c`

This commit also has the fixes from the reviews of the succession, zones and snapshots. A number in brackets is `--seconds`; the other rows had their full length. Rows B to H warmed up for 2 s.
`deep` had its delay cut to 45 s, and its faults at 20 and 30 s. [The lab's guide](../../docs/internals/lab.md#the-benchmarks) explains the other words.

```text
deep-unserved (12) d 8.79/68.2/192 backlog 1409.3k drains 227.2k/s orders 106/17.4/28.9 read 4.1/54.1 MiB 1064 c 7.37 st 0.0/0.1
deepest (12) d 5.57/29.4/67.6 backlog 2801.6k drains 311.6k/s orders 31.8/6.17/59.3 read 3.43/29.1 MiB 791 back 1460 kill 7.72 c 3.24 st 0.0/0.3
lossy-leader 45.0k/s d 30.7/812/1344 late 17.3 lossy_peers 1195 c 5.77 e 1 r 9729 st 0.1/0.4
  met: p99_ratio 0.86 (at most 1.5), slowest_error 1726 (2000), p99_before 95.6 (100)
zone (20) 44.9k/s d 62.2/388/840 late 61.8 errors 0 jobs moved 0 reconnects 14846 back 1788 isolate 694 c 4.65 e 2 st 0.1/0.5
regions 45.0k/s d 75.9/81.8/85.1 s 37.5/41.1/42.6 errors 0 c 3.65 st 0.0/0.1 FAILED
  NOT MET: transactions.decided_ms.p50 is 75.928 (at least 60 and at most 75)
B (10) 160.6k/s d 254/7937/10.1k c 16.1 r 1247.7k st 0.1/0.7
C@450000 (5) 323.1k/s d 1259/6818/7464 late 88.4 c 14.5 r 1153.0k st 0.0/0.1
G@300000 (4) d 3473/12.1k/13.6k during 283.2k MiB 751->885 cleared +12s normal +0s c 12 r 3887.0k st 0.0/0.2
H (9) 59.8k/s d 7.76/18.3/21.4 c 8.86 st 0.0/0.0
D (5) 44.9k/s d 7.18/12.2/22.6 c 8 st 0.0/0.0
D (5), with a lasting witness 44.9k/s d 10/26.7/31.8 c 7.8 st 0.0/0.0
A@300000 289.3k/s d 98.5/7489/12.6k c 15.1 r 6459.7k apply 84%/13.8us loop 60%/26.1us log 17%/2.95us st 0.0/0.1
deep (40) 33.0k/s d 6.13/40.4/236 read 2.88/2083 MiB 985 back 676 back 791 kill 22.4 pause 88 c 5.82 e 2 st 0.0/0.0
failover 45.0k/s d 27.6/147/385 late 28.1 kill 48.8 pause 58.9 isolate 84.4 split 95.2 deafen 154 c 5.48 e 5 st 0.2/1.2
deep-due d 18.4/10.4k/21.4k backlog 10003.8k drains 177.6k/s orders 12.3k/8.61/121 read 7.31/591 MiB 1610 c 8.23 r 3595.0k st 0.0/1.4
```

**Short runs flatter.** We took 300,000 for A's sustained rate from its runs of 5 s, and were wrong. Filling at 100,000 jobs a second gave orders a p99 of 106 ms over 12 s, in `deep-unserved`, and 12,300 over 98 s, in `deep-due`.
In the full failover each fault cost more than the one before, and the whole run's p99 was twice the short runs'. It also had another machine and a later commit, so length may not be the cause. None of these was profiled.
