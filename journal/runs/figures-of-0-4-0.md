# The figures of 0.4.0

**A failover at 225,000 operations a second costs 93 ms, where it cost 1,176, and 300,000 a second last a minute with no refusal. Most targets were missed.** Both held-out workloads overload the cluster, though less than they do 0.3.0. Branches have a little over half of Narayana's rate.

[Performance](../../docs/performance.md) has the commands and the medians. This entry has each target, and every run.

## The targets

Waits are in ms unless they say otherwise. Runs are in their order.

| | target | 0.4.0 | 0.3.0 | |
| --- | --- | --- | --- | --- |
| `tenfold-failover`: the worst p99 after a fault | 100 | 89; 114; 93 | 1,176; 6,057; 744 | gain; one run misses |
| its refusals | 0 | 0; 2,201; 0 | 494,100; 1,166,800; 1,122,000 | gain; one run misses |
| its worst second | 500 | 137; 296; 146 | 2,966; 8,040; 6,718 | gain; met |
| `tallowbrook-failover`: the worst p99 after a fault | | 68; 50; 101 | 26,426; 49; 77 | no change |
| A, for a minute | 400,000 at a p99 of 50 | 300,000 at 109; 213; 77 | 235,100 to 290,900, at 27 to 65 s | gain; missed |
| D: p50 / p99 | 5 / 10 | 8.0 / 15; 6.6 / 12; 6.8 / 12 | 7.5 / 63; 6.7 / 11; 6.8 / 11 | no change; missed |
| its replicas' cores | 5 | 7.7; 7.2; 7.3 | 8.0; 7.4; 7.5 | no change; missed |
| `surge`: normal after the outage | 6 s | never | never | missed |
| its p50 | 25 | 3,123; 4,671; 190 | 493; 342 | missed; two runs are worse than 0.3.0's |
| its worst second after a follower's death, s | 0.1 | 24; 28; 5.8 | 41; 33 | gain; missed |
| `queues`: carried | 115,000 | 114,900 twice, with no refusal | 111,200; 115,000 | met |
| its p99 until saved | 50 | 2,340; 529 | 9,027; 4,938 | gain; missed |
| others' p99 in its flood, over that before | 2 | 28; 10 | 68; 80 | gain; missed |
| E: gateways' loops, µs an operation | 70 | 97; 95; 94 | 145; 135 | gain; missed |
| all processes, µs, from their cores | 270 | 455; 437; 452 | 498; 497 | gain; missed |
| its p50 / p99 | 10 / 25 | 19 / 38; 23 / 53; 15 / 30 | 21 / 44; 16 / 35 | no change; missed |
| branches over Narayana, at 1, 16 and 128 callers | 0.7, 1.0, 1.2 | 0.52, 0.56, 0.61 | | missed |
| function parts, likewise | 0.45, 0.5, 1.0 | 0.30, 0.38, 0.64 | not run | missed |
| TypeScript over BullMQ, 100 B: enqueued, worked | 2 | 2.2, 4.6 | | met |
| the same, 100 kB | 2 | 1.0, 0.7 | | missed |
| Java over Python, 100 B: enqueued, worked | 1 | 3.6, 7.6 | | met |
| the same, 100 kB | 1 | 1.6, 1.7 | | met |

**Not measured:** B, G, `deep-due`, `deepest`, `wide`, `flood`, `region`, `retry-storm`, `queues` scaled up, A at 400,000, and how long a killed application's locks last. The last figures for G, `region` and `deep-due` are of earlier code: [one entry](against-0-3-0-after-the-windows.md), and [another](against-0-3-0-after-the-control-loop.md).
Nor were `lossy-leader`, `tallowbrook-outage` and `tallowbrook-wide` run beside 0.3.0. So these runs do not say whether their failures in [the last check](the-last-check-of-0-4-0.md) are new.

## How far to trust them

There were three sittings, each on a fresh virtual machine with 32 cores (AMD EPYC) and one disk, whose host had other tenants. 0.3.0 is f0df193d. 0.4.0 is b6d6714a in the first two, and f0c91343 in the third, with no change to the servers' speed between them. Both versions ran under 0.4.0's lab and workloads.

- **The first two sittings ran out of time,** so some rows have two runs. No run that was begun is left out. The third runs of `tallowbrook-failover`, and 0.4.0's of D and `tenfold-failover`, were made in the second sitting, so those medians mix two machines.
- **The second sitting's host withheld processor time in nearly every run.** 0.4.0's runs of A, E, `surge` and `queues` were each best when that was least.
- **0.3.0's very first round was starved.** Its virtual cores waited 5,822 s in all for the host's, against 2 to 35 s in that sitting's other rounds. Its `tallowbrook-failover` failed the check, with 13 errors that came late, and its `ticket-drops` was stopped. Neither should be held against 0.3.0. No other run broke a promise.
- **The disk was slow almost only under 0.3.0,** which writes more. The runs of 6 s, in which it was never slow, show no difference in waits beyond their ranges. So much of the gain is probably the smaller log.
- `tenfold-failover` had read 73, and later 116 to 250, on earlier code. The 250 ms after `isolate` did not come again. But the one run with about 2,200 refusals and a second at 296 looks like the same event, whose cause is still unknown.

Giving `scripts/against-release --build` the tree that it had just built took another six minutes, in a checkout with no `.git`. Why was not looked into.

## The first sitting

D had `--seconds 15`. [The lab's guide](../../docs/internals/lab.md#the-benchmarks) explains the lines, from which a few fields were cut. No caller got an error.

```text
0.3.0, round 1
D 44.9k/s decided 7.54/62.6/128 saved 3.63/13.8/97.5 started 3.96/21.2 late 0.6 | cores 8.01+0+5.11 | violations 0 elections 0 refused 0 | loop 93%/94.5us | !steal 6s | 25s
tenfold-failover 224.4k/s decided 27.2/806/2966 saved 13.3/215/1089 started 13.9/217 late 1.47 | kill 37.8 pause 251 isolate 260 split 262 deafen 1176 worst 1176 | cores 9.62+0+5.08 | violations 0 elections 5 refused 494.1k | apply 57%/10.9us | !slow_disk 21s !steal 1s | 150s
tallowbrook-failover 40.6k/s decided 33.6/24.0k/34.4k saved 16.7/9487/16.3k started 17.6/8899 late 4062 | kill 33.8 pause 51.1 isolate 80.2 split 20.7k deafen 26.4k worst 26426 | cores 4.25+6.18+9.77 | violations explicit_error_without_majority:13 elections 5 refused 1948.5k | loop 30%/37.4us | !clients_full 35s !gateways_full 31s !participants_full 1s !slow_disk 35s !steal 84s | 187s FAILED
ticket-drops was stopped after 210 s, with no figures
webhook-tenants 64.7k/s decided 238/34.8k/37.6k saved 17.5k/62.8k/74.5k started 2156/62.4k late 5.83 | kill 64.3k stop 44.9k worst 64315 | cores 6.91+3.76+7.57 | violations 0 elections 0 refused 4624.0k | apply 50%/35.7us | !slow_disk 5s !steal 50s | 137s
  flood saved 2082, others 64452->47315

0.4.0, round 1
D 44.8k/s decided 7.97/14.7/21 saved 3.83/7.82/11.4 started 4.04/8.07 late 0.69 | cores 7.72+0+5.2 | violations 0 elections 0 refused 0 | loop 85%/86.7us | !steal 7s | 26s
tenfold-failover 225.0k/s decided 30.5/54.9/137 saved 15.9/31.7/110 started 16.5/32.2 late 1.43 | kill 52 pause 84.8 isolate 88.9 split 85 deafen 74.6 worst 89 | cores 11+0+5.38 | violations 0 elections 5 refused 0 | loop 70%/22.8us | !steal 4s | 148s
tallowbrook-failover 45.0k/s decided 11.5/26.6/117 saved 5.42/13.4/87.6 started 5.59/14.1 late 0.82 | kill 21.3 pause 32.2 isolate 56.8 split 54.6 deafen 68.2 worst 68 | cores 5+4.17+10.1 | violations 0 elections 5 refused 0 | loop 60%/44.1us | 133s
ticket-drops 184.6k/s decided 1777/17.4k/21.5k saved 38.5/3731/5353 started 81.7/15.5k late 12.1 | kill 6925 pause 17.1k worst 17140 | cores 14.4+0+6.51 | violations 0 elections 1 refused 2172.3k | apply 85%/21.8us | !clients_full 1s | 130s
webhook-tenants 89.5k/s decided 79.8/301/537 saved 5604/26.0k/36.6k started 5261/25.5k late 1.09 | kill 9060 stop 23.7k worst 23709 | cores 9.72+3.37+8.92 | violations 0 elections 0 refused 957.0k | apply 87%/46.8us | 109s
  flood saved 2216, others 27752->26417

0.3.0, round 2
D 44.8k/s decided 6.65/11.3/16 saved 3.21/5.51/9.46 started 3.47/5.86 late 0.39 | cores 7.36+0+4.61 | violations 0 elections 0 refused 0 | loop 87%/88.8us | 25s
tenfold-failover 224.8k/s decided 32.7/2408/8040 saved 15.6/343/3062 started 16.5/340 late 1.62 | kill 76.2 pause 6057 isolate 279 split 597 deafen 248 worst 6057 | cores 10.5+0+5.41 | violations 0 elections 5 refused 1166.8k | apply 66%/12.2us | !slow_disk 28s !steal 4s | 142s
tallowbrook-failover 45.0k/s decided 11.9/28/79.5 saved 5.6/14.7/62.4 started 6.01/15.6 late 0.95 | kill 34.5 pause 36.1 isolate 49.4 split 47.5 deafen 40.3 worst 49 | cores 5.22+6.01+10.6 | violations 0 elections 5 refused 0 | gw:loop 67%/132us | 131s
ticket-drops 134.5k/s decided 2842/78.7k/94.2k saved 93.9/42.9k/49.0k started 175/72.1k late 4.51 | kill 73.4k pause 48.4k worst 73417 | cores 11.8+0+6.48 | violations 0 elections 1 refused 14660.4k | apply 68%/23.1us | !clients_full 2s !slow_disk 36s | 166s
webhook-tenants 82.7k/s decided 104/21.9k/27.0k saved 239/45.3k/55.2k started 224/44.9k late 1.22 | kill 49.4k stop 31.9k worst 49418 | cores 9+4.43+9.16 | violations 0 elections 0 refused 3677.2k | apply 81%/47.3us | !slow_disk 8s | 121s
  flood saved 2516, others 47492->34641

0.4.0, round 2
D 44.8k/s decided 6.6/11.6/14.8 saved 3.22/6.18/8.69 started 3.4/6.53 late 0.38 | cores 7.17+0+4.59 | violations 0 elections 0 refused 0 | loop 83%/82.1us | 25s
tenfold-failover 225.0k/s decided 24.2/47.6/296 saved 12.2/26.4/272 started 12.2/26.4 late 1.37 | kill 68.7 pause 61.7 isolate 73.1 split 71.8 deafen 114 worst 114 | cores 9.1+0+5.04 | violations 0 elections 5 refused 2201 | loop 64%/18.3us | 141s
tallowbrook-failover 45.0k/s decided 12.1/26.8/82.5 saved 5.71/13.7/61.6 started 5.88/14.5 late 0.9 | kill 20.1 pause 37.6 isolate 50 split 49 deafen 45.1 worst 50 | cores 5.06+4.28+10.4 | violations 0 elections 5 refused 0 | loop 59%/44.5us | 130s
ticket-drops 186.9k/s decided 2046/16.0k/20.0k saved 40.3/3526/4897 started 91.4/14.0k late 14.4 | kill 10.9k pause 16.7k worst 16736 | cores 14.4+0+6.68 | violations 0 elections 1 refused 2383.3k | apply 85%/21.5us | !slow_disk 1s | 132s
webhook-tenants 89.6k/s decided 89.8/469/724 saved 5276/24.8k/36.2k started 4709/24.3k late 1.05 | kill 25.2k stop 21.4k worst 25245 | cores 9.58+3.08+8.84 | violations 0 elections 0 refused 1278.7k | apply 85%/46.7us | 113s
  flood saved 2123, others 26035->25507

0.3.0, round 3
D 44.9k/s decided 6.81/11.4/19.1 saved 3.32/5.96/9.89 started 3.58/6.34 late 0.41 | cores 7.5+0+4.79 | violations 0 elections 0 refused 0 | loop 91%/90.2us | 25s
tenfold-failover 223.3k/s decided 40/2427/6718 saved 18.4/278/2681 started 18.9/309 late 1.42 | kill 49.2 pause 744 isolate 591 split 435 deafen 75.4 worst 744 | cores 9.17+0+4.93 | violations 0 elections 5 refused 1122.0k | apply 57%/10.5us | !slow_disk 38s | 143s
```

## The second sitting

E had `--seconds 20`. `v` is violations, and `el` elections.

```text
0.3.0, round 1
A@300000 235.1k/s decided 532/65.0k/81.1k saved 99.7/44.4k/57.1k late 22.4|cores 12.3+0+6.43 lab 17.2+5.73+4.44us|v 0 el 0 refused 11254.5k|apply 80%/15.2us loop 44%/25.9us|!slow_disk 32s !steal 58s|149s
E 44.9k/s decided 21.3/43.7/59.3 saved 9.82/25.9/38.2 late 1.49|cores 5.24+6.53+10.6 lab 87.8+107+41.1us|v 0 el 0 refused 0|gw:loop 55%/145us loop 54%/42.5us|!steal 18s|54s
surge 158.8k/s decided 493/60.9k/70.5k saved 70.5/38.7k/50.9k late 14.8|outage 54.9k normal never away 40.6k normal never|pause 53.6k kill 39.4k worst 53608|cores 12.7+0+7.81 lab 36.9+7.34+4.9us|v 0 el 0 refused 9089.4k|apply 74%/20.3us loop 49%/41us|!clients_full 54s !slow_disk 19s !steal 32s|137s
queues 111.2k/s decided 111/755/4510 saved 84.9/9027/14.2k late 2.33|flood offered 200.0k saved 17.4k cut off 0 others 115->7797|pause 9682 worst 9682|cores 8.1+4.78+9.51 lab 72+2.02+11.4us|v 0 el 1 refused 1669.3k|apply 64%/27.4us loop 41%/17.5us|!slow_disk 7s !steal 41s|87s
tallowbrook-failover 45.0k/s decided 27.2/58.8/102 saved 12.7/31.5/74.7 late 1.98|kill 40.4 pause 52.7 isolate 76.9 split 59.9 deafen 66.7 worst 77|cores 4.71+7.12+10.8 lab 89.6+107+44.2us|v 0 el 5 refused 0|loop 47%/38.2us gw:loop 34%/157us|!steal 83s|137s

0.4.0, round 1
A@300000 300.1k/s decided 44.8/109/185 saved 20.4/57.5/136 late 2.34|cores 13.3+0+5.71 lab 8.96+6.03+4.03us|v 0 el 0 refused 0|apply 80%/12.8us loop 63%/19.8us|!steal 31s|118s
E 44.9k/s decided 18.9/37.9/69.5 saved 8.57/20.4/32 late 1.62|cores 5.35+4.38+10.7 lab 85.8+110+41.5us|v 0 el 0 refused 0|loop 54%/44.2us gw:loop 51%/96.8us|!steal 14s|53s
surge 197.7k/s decided 3123/18.3k/30.2k saved 44.1/3441/3967 late 17.7|outage 30.2k normal never away 23.6k normal never|pause 24.9k kill 20.5k worst 24907|cores 13.8+0+8.26 lab 29+8.07+4.7us|v 0 el 0 refused 2220.6k|apply 82%/18.8us loop 50%/32.3us|!clients_full 49s !steal 33s|115s
queues 114.9k/s decided 81/342/532 saved 41.4/2340/3017 late 2.05|flood offered 200.0k saved 24.9k cut off 0 others 91->2552|pause 1511 worst 1511|cores 8.45+4.34+9.45 lab 68.1+2.25+11.9us|v 0 el 1 refused 0|apply 65%/26.3us gw:loop 33%/37.5us|!steal 38s|86s
tallowbrook-failover 45.0k/s decided 20/46.6/143 saved 9.35/23.8/105 late 1.77|kill 40.2 pause 49 isolate 101 split 55.4 deafen 69.5 worst 101|cores 4.76+4.35+10.4 lab 83.9+106+40.6us|v 0 el 5 refused 0|loop 53%/41.1us gw:loop 51%/95.3us|!steal 85s|135s

0.3.0, round 2
A@300000 290.9k/s decided 138/32.8k/44.0k saved 46.4/10.8k/20.5k late 3.5|cores 12.8+0+6.4 lab 12.1+6.23+3.71us|v 0 el 0 refused 6573.8k|apply 77%/12.4us loop 51%/21.5us|!slow_disk 18s !steal 41s|123s
E 44.9k/s decided 16/34.8/42.9 saved 7.28/18.8/24.2 late 1.19|cores 5.54+6.09+10.7 lab 86.3+112+40.3us|v 0 el 0 refused 0|gw:loop 71%/135us loop 59%/47.2us|!steal 1s|53s
surge 174.6k/s decided 342/54.2k/62.5k saved 66.3/34.1k/43.0k late 16.1|outage 46.9k normal never away 32.9k normal never|pause 45.9k kill 31.2k worst 45891|cores 13+0+7.99 lab 33.6+7.48+4.72us|v 0 el 0 refused 8431.4k|apply 73%/19.5us loop 47%/37.8us|!clients_full 55s !slow_disk 21s|126s
queues 115.0k/s decided 103/1088/3102 saved 68.9/4938/9462 late 1.7|flood offered 200.0k saved 17.1k cut off 0 others 89->7137|pause 8374 worst 8374|cores 7.83+4.76+9.37 lab 68.9+1.91+10.7us|v 0 el 1 refused 1349.4k|apply 61%/25.2us loop 41%/16.8us|!slow_disk 11s !steal 45s|86s

0.4.0, round 2
A@300000 299.9k/s decided 48.1/213/458 saved 23/90.8/240 late 2.44|cores 13.2+0+5.73 lab 9.22+6+3.88us|v 0 el 0 refused 0|apply 79%/12.6us loop 69%/19.6us|!steal 59s|122s
E 44.9k/s decided 22.5/52.5/78.3 saved 10.5/27.4/43.4 late 1.78|cores 5.04+4.28+10.3 lab 82.7+105+41us|v 0 el 0 refused 0|gw:loop 50%/94.5us loop 50%/42.4us|!steal 20s|55s
surge 180.9k/s decided 4671/40.4k/53.5k saved 57/3923/4720 late 19.5|outage 43.0k normal never away 28.4k normal never|pause 42.0k kill 27.8k worst 42008|cores 12.9+0+7.95 lab 31.6+7.62+4.68us|v 0 el 0 refused 4656.1k|apply 71%/18.2us loop 49%/34.6us|!clients_full 53s !steal 58s|121s
queues 114.9k/s decided 40.4/272/515 saved 20.1/529/898 late 1.73|flood offered 200.0k saved 81.6k cut off 0 others 63.3->659|pause 572 worst 572|cores 8.63+4.4+9.5 lab 68.5+2.43+11.7us|v 0 el 1 refused 0|apply 66%/26.9us gw:loop 34%/38us|!steal 23s|84s
D 44.9k/s decided 6.82/12.3/19.7 saved 3.35/6.33/12.3 late 0.49|cores 7.32+0+4.83 lab 66.6+24.9+16.2us|v 0 el 0 refused 0|loop 81%/83.6us apply 24%/24.9us|25s
tenfold-failover 225.0k/s decided 28/53/146 saved 14.1/28.9/109 late 1.47|kill 48.3 pause 81.5 isolate 80.3 split 67.8 deafen 92.9 worst 93|cores 9.79+0+5.17 lab 10.4+7.49+5.07us|v 0 el 5 refused 0|loop 54%/19.7us apply 53%/11.6us|!steal 6s|149s

0.3.0, round 3
A@300000 284.9k/s decided 155/26.5k/34.1k saved 51.3/10.4k/19.7k late 3.57|cores 12.6+0+6.34 lab 12.3+6.21+3.72us|v 0 el 0 refused 6299.2k|apply 73%/12.3us loop 51%/22us|!slow_disk 23s !steal 35s|128s

0.4.0, round 3
A@300000 299.9k/s decided 38.5/77.2/215 saved 17.9/44.1/111 late 1.53|cores 13+0+5.51 lab 8.44+5.89+4.03us|v 0 el 0 refused 0|loop 78%/19us apply 77%/12.3us|!steal 4s|119s
E 44.9k/s decided 14.6/30.2/39.4 saved 6.83/15.5/21.3 late 1|cores 5.52+4.26+10.5 lab 85.6+109+38.9us|v 0 el 0 refused 0|loop 56%/45.5us gw:loop 50%/94.2us|!steal 1s|53s
surge 207.1k/s decided 190/8635/15.4k saved 32.2/4317/4800 late 3.72|outage 15.4k normal never away 5827 normal never|pause 13.7k kill 4871 worst 13654|cores 13.8+0+8.26 lab 27.1+8.15+4.56us|v 0 el 1 refused 587.5k|apply 81%/18us loop 54%/30.1us|!clients_full 45s !steal 2s|111s
```

## The third sitting

Row A, with `--seconds 6 --warmup 2`. The waits are until decided. `c` is the replicas' cores, and `r` refusals. The picture in the manual has the median and the range of each three.

```text
0.3.0, round 1
A@10000 9994/s 5.75/13.6/17 c 5.39 v 0 el 0 r 0 11s
A@100000 100.8k/s 15.8/157/206 c 9.25 v 0 el 0 r 0 !steal 5s 13s
A@200000 199.4k/s 23/106/141 c 10.6 v 0 el 0 r 0 !steal 2s 16s
A@300000 293.5k/s 62.3/573/743 c 13.6 v 0 el 0 r 48.2k !steal 6s 19s
A@350000 337.4k/s 80.2/4764/5757 c 14.8 v 0 el 0 r 440.6k !steal 2s 19s
0.4.0, round 1
A@10000 9998/s 5.21/6.81/6.94 c 4.99 v 0 el 0 r 0 11s
A@100000 99.6k/s 11.1/19.5/22.1 c 7.72 v 0 el 0 r 0 13s
A@200000 199.5k/s 22.9/43.2/55 c 9.24 v 0 el 0 r 0 16s
A@300000 300.1k/s 34.5/52.7/62.1 c 12.6 v 0 el 0 r 0 18s
A@350000 346.4k/s 76.4/649/713 c 14.8 v 0 el 0 r 0 19s
0.3.0, round 2
A@10000 9998/s 5.55/7.28/7.7 c 5.45 v 0 el 0 r 0 11s
A@100000 99.7k/s 10.4/98/134 c 8.99 v 0 el 0 r 0 13s
A@200000 199.9k/s 22.1/38.8/45.2 c 10.7 v 0 el 0 r 0 !steal 1s 16s
A@300000 300.3k/s 33.3/65.9/77.1 c 13.7 v 0 el 0 r 0 !steal 1s 18s
A@350000 340.1k/s 86.2/1090/1541 c 14.7 v 0 el 0 r 31.5k 19s
0.4.0, round 2
A@10000 9998/s 5.62/7.29/7.57 c 5.29 v 0 el 0 r 0 11s
A@100000 99.6k/s 11.3/19.8/25.4 c 8.17 v 0 el 0 r 0 13s
A@200000 199.8k/s 24.4/47.1/50.2 c 9.59 v 0 el 0 r 0 15s
A@300000 299.9k/s 36.9/71/81.3 c 12.5 v 0 el 0 r 0 18s
A@350000 348.7k/s 48.8/95.5/108 c 14.4 v 0 el 0 r 0 18s
0.3.0, round 3
A@10000 9998/s 5.33/7/7.21 c 5.24 v 0 el 0 r 0 11s
A@100000 99.7k/s 9.51/21.2/24 c 8.74 v 0 el 0 r 0 13s
A@200000 199.8k/s 17.8/32.8/38.9 c 9.62 v 0 el 0 r 0 16s
A@300000 299.7k/s 32.9/72.9/82.6 c 13.6 v 0 el 0 r 0 18s
A@350000 350.1k/s 39.4/139/181 c 14.9 v 0 el 0 r 3656 19s
0.4.0, round 3
A@10000 9999/s 5.52/7.16/7.41 c 5.26 v 0 el 0 r 0 11s
A@100000 99.6k/s 11.5/26.5/29.6 c 7.98 v 0 el 0 r 0 13s
A@200000 199.7k/s 22.5/40.9/61.8 c 9.1 v 0 el 0 r 0 15s
A@300000 299.8k/s 38.1/63.4/69.6 c 12.9 v 0 el 0 r 0 18s
A@350000 349.7k/s 48.9/134/164 c 14.5 v 0 el 0 r 0 !steal 2s 19s
```

`scripts/versus-xa`, with its defaults, on ext4. The figures are transactions a second. The shares of Narayana's rate above are the medians of each round's.

| callers | round | bare | Narayana | Atomikos | branches | keyed branches | functions |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 | 709 | 432 | 362 | 235 | 183 | 143 |
| | 2 | 611 | 426 | 334 | 196 | 170 | 123 |
| | 3 | 670 | 387 | 328 | 203 | 148 | 116 |
| 16 | 1 | 4,364 | 2,739 | 1,036 | 1,540 | 1,373 | 1,051 |
| | 2 | 4,126 | 2,549 | 934 | 1,374 | 1,302 | 931 |
| | 3 | 4,290 | 2,643 | 1,046 | 1,590 | 1,358 | 1,053 |
| 128 | 1 | 3,132 | 2,295 | 1,088 | 1,413 | 1,414 | 1,419 |
| | 2 | 2,510 | 2,196 | 981 | 1,281 | 1,347 | 1,399 |
| | 3 | 3,232 | 2,251 | 1,050 | 1,380 | 1,453 | 1,520 |

The SDKs, and BullMQ. Rates are jobs a second.

| | one call's p50, ms | enqueued | worked |
| --- | --- | --- | --- |
| Python, 100 B | 1.80; 1.69; 1.51 | 31,192; 29,400; 29,624 | 3,499; 3,710; 3,584 |
| Python, 100 kB | 3.05; 2.69; 2.98 | 1,412; 1,401; 1,495 | 1,243; 1,429; 1,309 |
| Java, 100 B | 1.18; 1.15; 1.13 | 106,751; 112,505; 100,379 | 25,552; 27,311; 27,222 |
| Java, 100 kB | 2.54; 2.62; 2.75 | 2,248; 2,263; 2,752 | 2,208; 2,173; 2,027 |
| Go, 100 B | 1.235; 1.114; 1.128 | 88,506; 108,957; 101,287 | |
| TypeScript, 100 B, 1,024 at once | | 61,124; 70,439; 64,121 | 80,183; 56,344; 55,894 |
| BullMQ | | 29,322; 27,945; 30,487 | 12,265; 12,200; 12,272 |
| TypeScript, 100 kB, 32 at once | | 1,293; 1,413; 1,365 | 1,137; 1,120; 1,110 |
| BullMQ | | 1,215; 1,430; 1,340 | 1,560; 1,561; 1,594 |
| TypeScript, 100 B, one at a time | | 746; 811; 761 | 529; 513; 557 |
| BullMQ | | 1,292; 1,358; 1,436 | 1,032; 1,147; 1,245 |
