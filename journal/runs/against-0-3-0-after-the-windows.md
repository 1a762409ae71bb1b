# Against 0.3.0, after the windows of work

**An overload now costs far fewer refusals and a shorter p99 than in 0.3.0. But `surge` still never returns to normal, `region` fails in every run, 350,000 a second are not sustained, and the worst failover of each run missed its 100 ms.**

There were two comparisons, each on an idle virtual machine of its own, with 32 cores and one disk. Their hosts had other tenants.
The first is of 0.3.0 (f0df193d) and dfb5ca34, whose [windows of work follow what is read](../bugs/busy-replicas-starved-their-shards.md). The second is of dfb5ca34 and 462904ed, which is the same with [naps](../decisions/napping.md).
Both sides ran under the second-named tree's lab and workloads. They took turns, three times. Each cell has all three runs, in order, and none is left out. None of the 48 runs broke a promise.
A gain or a loss is named only where the ranges do not overlap. Waits are in ms unless they say otherwise, and [marks](../../docs/internals/lab.md#repeatable-figures) are in seconds.

```sh
scripts/against-release --build CHECKOUT
run() { scripts/against-release --run CHECKOUT "$@" --set cluster.shard_sync=false; }
# f0df193d and dfb5ca34
run surge; run G@200000 --seconds 6; run region; run A@350000 --seconds 15
# dfb5ca34 and 462904ed
run D --seconds 15; run F --seconds 20; run A@300000 --seconds 15; run tenfold-failover
```

A, D, F and G are shorter than their full lengths.
**The first comparison is of everything since 0.3.0, and not of the windows (266947d7) alone.** Where [the earlier runs](against-0-3-0-after-the-control-loop.md) are quoted, they are from other machines of the same kind, and only a hint.

## Against 0.3.0

### A surge, and then an outage

| `surge` | target | 0.3.0 | dfb5ca34 | |
| --- | --- | --- | --- | --- |
| normal again after the outage | 6 s | never | **never** | misses |
| carried | | 147,600; 158,300; 184,800 | 207,100; 206,900; 192,200 | gain |
| p50 until decided | 25 | 2,138; 654; 283 | 840; 1,799; 3,104 | misses |
| p99 until decided, s | | 72.0; 61.6; 42.3 | 8.5; 13.2; 23.0 | gain |
| p50 until saved | | 77; 79; 56 | 34; 36; 45 | gain |
| p99 until saved, s | | 43.2; 37.6; 21.4 | 2.8; 3.0; 3.3 | gain |
| the worst second's p99 after the outage, s | | 66.8; 55.6; 42.3 | 15.7; 22.4; 36.4 | gain |
| and after a follower's death, s | 0.1 | 51.9; 41.5; 28.7 | 7.4; 13.4; 25.6 | gain; misses |
| tries refused, millions | | 14.2; 13.0; 7.5 | 0.54; 1.1; 1.8 | gain |
| changes of leader | | 0; 0; 1 | 1; 1; 1 | |
| replicas' cores | | 13.3; 12.6; 13.3 | 14.0; 14.1; 13.7 | more, for more work |
| the busiest applying thread, % of a core | | 77; 73; 78 | 84; 84; 80 | |
| five applying threads, µs an operation | | 22.9; 20.5; 19.1 | 19.1; 18.9; 19.2 | |
| `clients_full` | | 55; 54; 53 | 51; 53; 53 | |
| `slow_disk` | | 22; 26; 16 | none | |
| `steal` | | none | 0; 1; 26 | |

The lab's clients were full for most of every run, so the row measures them too. As before, the disk was slow only under 0.3.0, which writes more. The new servers' worst run is the one with steal.
Before the windows they refused 2.9 to 13 million tries, with a p99 of 15 to 44 s.

### An overload

600,000 a second are offered for 6 s, and then 20,000.

| `G@200000` | 0.3.0 | dfb5ca34 | |
| --- | --- | --- | --- |
| carried meanwhile | 330,600; 367,200; 325,500 | 382,700; 377,700; 346,700 | |
| seconds until the backlog had gone | 7; 6; 9 | 6; 5; 6 | |
| p50 until decided | 3,147; 290; 2,585 | 1,661; 2,503; 2,966 | |
| p99 until decided, s | 9.2; 8.3; 10.6 | 6.2; 4.9; 5.7 | gain |
| p50 until saved | 58; 47; 48 | **99; 135; 251** | **loss** |
| p99 until saved, s | 7.2; 6.0; 7.1 | 2.8; 1.3; 1.8 | gain |
| tries refused, millions | 2.4; 2.2; 2.9 | 0.43; 0.34; 0.45 | gain |
| replicas' cores | 9.2; 9.1; 9.6 | 8.4; 8.7; 8.7 | gain |
| a replica's memory at its end, MiB | 820; 902; 997 | 997; 991; 982 | |
| `clients_full` | 1; 0; 4 | none | |

The earlier losses in the rate and in the backlog's end (303,000 to 362,000, and 8 to 11 s) did not come again. No gain over 0.3.0 is shown in either.

### Losing a region

**All six runs failed the workload's expectations.** "Elsewhere" is the work that has neither its caller nor a shard in the lost region.

| `region` | limit | 0.3.0 | dfb5ca34 | |
| --- | --- | --- | --- | --- |
| elections from the loss on | 1 | 1; **3; 2** | 1; 1; 1 | met |
| elsewhere, p99 until answered, in the next 5 s | 500 | 1,531; 1,723; 1,894 | **1,542; 1,887; 2,008** | **misses** |
| the worst second's, from then until the return | | 6,612; 5,341; 6,244 | **5,901; 6,611; 5,808** | |
| the worst second's after the return | 300 | 3,128; 2,579; 2,487 | **1,754; 2,313; 1,547** | gain; **misses** |
| elsewhere, p99 until a job started, in the next 5 s | | 735; 4,706; 4,236 | 242; 4,096; 244 | |
| the worst second's after the return | | 142; 1,626; 202 | 217; 213; 409 | |
| errors, and unforced aborts | 0 | none | none | met |
| all jobs, the worst second's p99 until saved | | 763; 1,808; 1,426 | 898; 640; 10,100 | |
| tries refused, millions | | 1.75; 1.47; 1.61 | 1.37; 1.45; 1.26 | a slight gain |
| jobs that moved | | 2,684; 4,744; 3,812 | 2,752; 3,171; 2,764 | |
| marks | | none | none | |

The worst waits elsewhere, of about 6 s, come while the region is still away, and no expectation covers them. The new servers had one election in each run, so needless elections are not the cause.
With over a million refusals, the likely one is that work for the lost shards uses up room which other work needs. That is a guess: refusals were not counted by their kind.

### The most that is carried

| `A@350000`, for 15 s | target | 0.3.0 | dfb5ca34 | |
| --- | --- | --- | --- | --- |
| carried | 400,000, for a minute | 311,500; 341,500; 329,100 | 345,400; 348,800; 348,400 | gain; misses |
| p50 until decided | | 82; 62; 69 | 52; 46; 105 | |
| p99 | 50 | 5,714; 1,551; 6,136 | 1,076; 171; 1,151 | gain; misses |
| tries refused, millions | 0 | 1.19; 0.26; 1.26 | none | gain |
| the busiest applying thread, % | | 80; 96; 88 | 89; 88; 91 | |
| five applying threads, µs an operation | | 12.5; 13.3; 12.6 | 12.4; 12.2; 12.7 | |
| `slow_disk` | | 6; 0; 1 | none | |

No run carried quite all that was offered, and two had waits of a second. So this is at or past the capacity, and is not a rate to plan on.

## With and without naps

Each side ran its own servers: in each round the five processes of D were that checkout's binary, and only 462904ed's had the naps' symbols.

| `D`, 45,000 a second | target | without | with | |
| --- | --- | --- | --- | --- |
| loops, µs an operation | | 86.5; 83.2; 82.7 | **62.7; 61.6; 64.7** | gain |
| replicas' cores | 5 | 7.70; 7.26; 7.12 | **6.39; 6.19; 6.54** | gain; misses |
| p50 until decided | 5 | 6.86; 6.60; 6.43 | 6.80; 6.43; 6.71 | misses |
| p99 | 10 | 23.4; 11.2; 10.5 | 10.4; 9.87; 10.6 | five runs miss |
| p50 / p99 until saved | | 3.33 / 8.76; 3.21 / 5.91; 3.10 / 5.08 | 3.28 / 5.20; 3.11 / 4.98; 3.29 / 5.34 | |
| marks, and refusals | | none | none | |

No row has a caller in a closed loop. F is the nearest: at 150 a second, each caller is alone.

| `F` | without | with |
| --- | --- | --- |
| p50 / p99 until decided | 4.05 / 5.57; 3.11 / 4.57; 3.11 / 4.42 | 3.52 / 4.86; 3.19 / 4.58; 3.54 / 4.90 |
| p50 / p99 until saved | 1.99 / 3.02; 1.46 / 2.38; 1.48 / 2.49 | 1.67 / 2.62; 1.51 / 2.47; 1.70 / 2.66 |
| replicas' cores | 1.62; 1.32; 1.29 | 1.46; 1.33; 1.44 |
| the lab's clients, µs an operation | 180; 127; 123 | 147; 129; 152 |
| marks, and refusals | none | none |

The waits follow the cost of the lab's clients, whose code is the same on both sides. So the machine's speed probably varied from run to run.

| `A@300000`, for 15 s | target | without | with |
| --- | --- | --- | --- |
| carried | | 304,100; 299,900; 300,000 | 292,500; 299,900; 297,600 |
| p50 until decided | | 55.2; 33.6; 34.7 | 37.2; 35.9; 53.6 |
| p99 | 50 | **593**; 49.7; 50.4 | **991**; 53.3; **1,078** |
| p99 until saved | | 111; 26.5; 25.8 | 741; 28.5; 414 |
| replicas' cores | | 14.0; 12.1; 12.4 | 12.9; 12.8; 14.1 |
| loops, µs an operation | | 20.9; 17.7; 18.1 | 19.2; 18.9; 21.0 |
| the busiest applying thread, % | | 81; 72; 74 | 79; 79; 87 |
| tries refused | 0 | none | none |
| `steal` | | 5; 0; 0 | 0; 0; 1 |

All these ranges overlap. But the p99 was higher with naps in each round, and their first slow run has no mark to explain it.

| `tenfold-failover` | target | without | with |
| --- | --- | --- | --- |
| the worst p99 in the 5 s after a fault | 100 | **116; 250; 245** | **111; 281; 249** |
| after `kill` | | 43; 60; 43 | 40; 40; 73 |
| `pause` | | 92; 75; 74 | 74; 69; 84 |
| `isolate` | | 84; **250; 245** | 77; **281; 249** |
| `split` | | 78; **111**; 81 | **111**; 76; **178** |
| `deafen` | | **116**; 77; 76 | 79; 75; 86 |
| the worst second's p99 | 500 | 153; 340; 328 | 177; 371; 335 |
| p50 / p99 until decided | | 29 / 52; 28 / 55; 29 / 62 | 28 / 49; 28 / 48; 30 / 59 |
| tries refused | 0 | 0; **2,261; 2,228** | 0; **2,344; 1,800** |
| changes of leader | | 5; 5; 5 | 5; 5; 5 |
| replicas' cores | | 10.4; 9.9; 10.1 | 9.8; 9.6; 10.4 |
| `steal` | | 1; 0; 1 | none |

Naps make no difference that shows. **But all six runs miss the 100 ms, where ff98849c had 73, 72 and 73.** The four runs with about 250 ms after `isolate` are the four with refusals.
One of ff98849c's runs also had refusals, and a second at 260 ms, so the event may be old. Its replicas took 8.7 to 9.1 cores, so this machine may be slower.
Whether the code has become worse is not known. That needs the two commits in turn on one machine.

## Not measured

The windows by themselves; any later change to them, such as the bounds in bbc4d214; either half of the naps by itself; an idle cluster; `tenfold-failover` and `A@300000` against 0.3.0; A and G at full length; and `surge` with its clients on another machine.
