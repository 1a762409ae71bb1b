# The figures of 0.4.0

These are the lines of `scripts/against-release`, for f0df193d and b6d6714a in turn, on an idle virtual machine with 32 cores. The time ran out in the third round.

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
