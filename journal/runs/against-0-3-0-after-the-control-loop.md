# Against 0.3.0, after the control loop

**A failover at 225,000 operations a second now costs 73 ms, where it cost 0.9 to 7.8 s, and 300,000 a second are carried for 20 s. But a surge with an outage still collapses, and a short overload is handled worse than it was.**

0.3.0's servers (f0df193d) and the new ones ran under the same lab and workloads, the newer tree's, on an idle virtual machine with 32 cores and one disk. Its host had other tenants.
The builds took turns, three times. Each cell has all three runs, in order, and none is left out. None of the 48 runs broke a promise.
A gain or a loss is named only where the ranges do not overlap. Waits are in ms unless they say otherwise, and [marks](../../docs/internals/lab.md#repeatable-figures) are in seconds.

```sh
scripts/against-release --build CHECKOUT
run() { scripts/against-release --run CHECKOUT "$@" --set cluster.shard_sync=false; }
# ff98849c
run tenfold-failover; run surge; run A@300000 --seconds 20
# bd35e5ef, on another machine of the same kind
run queues; run E --seconds 20; run deep-due --seconds 15; run D --seconds 15; run G@200000 --seconds 6
```

The last four rows, and A, are shorter than their targets ask.

## Failovers at 225,000 a second

| `tenfold-failover` | target | 0.3.0 | ff98849c | |
| --- | --- | --- | --- | --- |
| the worst p99 in the 5 s after a fault | 100 | 1,065; 858; 7,765 | **73; 72; 73** | gain |
| the worst second's p99 | 500 | 3,650; 2,490; 8,618 | 116; 260; 111 | gain |
| p50 / p99 until decided | | 53 / 1,187; 27 / 645; 49 / 3,865 | 24 / 41; 23 / 105; 26 / 47 | gain |
| tries refused | 0 | 696,000; 371,000; 1,649,000 | 0; **1,173**; 0 | gain; one run misses |
| replicas' cores | | 10.3; 9.2; 9.3 | 8.7; 8.7; 9.1 | gain |
| `slow_disk` | | 39; 27; 41 | 0; 2; 0 | |
| `steal` | | 6; 0; 0 | 0; 0; 4 | |

## The most that is carried

| `A@300000`, for 20 s | target | 0.3.0 | ff98849c | |
| --- | --- | --- | --- | --- |
| carried | 400,000, for a minute | 264,000; 268,000; 265,000 | **300,000** each time | gain |
| p50 until decided | | 163; 152; 170 | 28; 34; 33 | gain |
| p99 | 50 | 10,400; 9,900; 10,500 | 46; 61; 51 | gain; two runs miss |
| tries refused, millions | 0 | 1.7; 1.5; 1.6 | none | gain |
| the busiest loop, % of a core | | 50; 54; 75 | 84; 77; 81 | |
| the busiest applying thread | | 65; 64; 67 | 67; 74; 70 | |
| `slow_disk` | | 11; 10; 11 | none | |

In both rows the disk was slow almost only under 0.3.0, which [writes more](../decisions/compressing-entries.md). So part of these gains, perhaps most, is the smaller log. The runs do not say how much, and a better disk would probably narrow the gap.

## A surge, and then an outage

| `surge` | target | 0.3.0 | ff98849c | |
| --- | --- | --- | --- | --- |
| normal again after the outage | 6 s | never | **never** | |
| carried | | 189,000; 167,000; 179,000 | 201,000; 196,000; 179,000 | |
| p50 until decided | 25 | 264; 487; 326 | **1,088; 1,989; 2,424** | **loss** |
| p99 until decided, s | | 40.9; 47.1; 46.0 | 14.9; 24.7; 43.6 | |
| p99 until saved, s | | 21.7; 20.1; 21.9 | 2.2; 2.4; 2.3 | gain |
| the worst second's p99 after a follower's death, s | 0.1 | 27.7; 37.7; 31.6 | 23.9; 28.5; 38.2 | |
| tries refused, millions | | 7.0; 12.6; 9.0 | 2.9; 4.2; 13.0 | |
| the busiest applying thread, % | | 74; 73; 75 | 87; 84; 86 | |
| five applying threads, µs an operation | | 18.0; 19.6; 18.8 | 19.8; 20.1; 21.1 | **loss** |
| `clients_full` | | 54; 56; 55 | 29; 48; 53 | |
| `slow_disk` | | 23; 19; 22 | 0; 1; 0 | |
| `steal` | | 6; 0; 0 | none | |

## An overload

600,000 a second are offered for 6 s, which is three times what 0.3.0 sustains, and then 20,000.

| `G@200000` | 0.3.0 | bd35e5ef | |
| --- | --- | --- | --- |
| carried meanwhile | 367,800; 362,200; 363,800 | **306,800; 302,700; 361,800** | **loss** |
| seconds until the backlog had gone | 6; 6; 6 | **11; 10; 8** | **loss** |
| p50 until decided | 333; 237; 425 | **3,993; 4,080; 2,941** | **loss** |
| p99 until decided, s | 8.0; 8.4; 8.5 | 12.1; 11.8; 7.1 | |
| p50 until saved | 50; 46; 52 | 415; 154; 237 | **loss** |
| p99 until saved, s | 6.0; 6.5; 5.9 | 1.6; 1.6; 1.3 | gain |
| tries refused, millions | 2.2; 2.1; 2.3 | 3.1; 3.0; 1.1 | |
| a replica's memory at its end, MiB | 915; 918; 871 | 1,094; 1,166; 992 | **loss** |
| marks | none; `clients_full` 1; none | `steal` 1; `clients_full` 1; none | |

The target is 90% of capacity, with refusals at once. The new servers carried over 300,000, but their capacity was not measured, and six seconds do not show what lasts. They are also too few for 0.3.0 to slow the disk.
A higher p50 is the expected price of serving in order and not the newest first. The lower rate and the later end are not.

## Many queues, with a flood and a paused leader

| `queues` | target | 0.3.0 | bd35e5ef | |
| --- | --- | --- | --- | --- |
| carried | 115,000 | 111,500; 114,300; 115,000 | 115,000 each time | |
| p99 until saved | 50 | 15,500; 11,700; 2,867 | 715; 526; 484 | gain; misses |
| p50 / p99 until decided | | 174 / 916; 91 / 5,033; 36 / 562 | 37 / 601; 32 / 318; 32 / 299 | |
| p99 in the 5 s after the pause | | 20,802; 16,603; 6,642 | 829; 720; 624 | gain |
| others' p99 before the flood | | 2,678; 61; 55 | 43; 49; 49 | gain |
| and during it, which includes the pause | twice that | 20,800; 14,400; 4,593 | 832; 643; 576 | gain; misses |
| the flood's jobs saved, of 200,000 a second | | 17,100; 30,900; 33,800 | 78,500; 66,200; 67,600 | |
| others' tries refused, millions | 0 | 2.1; 1.5; 0.56 | none | gain |
| `slow_disk` | | 22; 11; 7 | none | |
| `steal` | | 26; 19; 0 | none | |

Two of 0.3.0's runs met much steal, and none of the new ones did. The third round is the fair one.

## 22,600 connections

| `E`, for 20 s | target | 0.3.0 | bd35e5ef | |
| --- | --- | --- | --- | --- |
| gateways' loops, µs an operation | 70 | 139; 133; 128 | 98; 94; 93 | gain; misses |
| all processes, from their cores | 270 | 492; 492; 487 | 457; 450; 448 | gain; misses |
| p50 / p99 until decided | 10 / 25 | 17 / 39; 14 / 31; 13 / 26 | 17 / 34; 13 / 24; 13 / 26 | |
| `steal` | | 7; 0; 0 | 11; 0; 0 | |

## A backlog of 1.7 million jobs

| `deep-due`, filled for 15 s | target | 0.3.0 | bd35e5ef | |
| --- | --- | --- | --- | --- |
| orders' p99 while it fills | 50, up to ten million | 59; 85; 734 | 84; 74; 88 | misses |
| while it waits | | 7; 9; 348 | 9; 8; 10 | |
| while it drains | | 55; 80; 226 | 69; 72; 186 | |
| jobs drained a second | | 194,000; 138,000; 118,000 | 199,000; 182,000; 151,000 | |
| tries refused | | 0; 0; 91,900 | none | |
| all applying threads, µs an operation | | 34.5; 32.5; 31.5 | 36.2; 35.3; 35.8 | **loss** |
| `slow_disk` | | 0; 1; 8 | 0; 0; 2 | |

## 45,000 a second

| `D`, for 15 s, with no marks | target | 0.3.0 | bd35e5ef | |
| --- | --- | --- | --- | --- |
| p50 / p99 until decided | 5 / 10 | 6.4 / 10.2; 6.7 / 11.9; 7.0 / 12.5 | 6.6 / 12.3; 6.5 / 10.8; 6.6 / 10.6 | misses |
| replicas' cores | 5 | 7.29; 7.33; 7.63 | 7.23; 7.11; 7.21 | a slight gain; misses |
| their loops, µs an operation | | 89; 88; 92 | 83; 82; 83 | gain |

## The next bottlenecks

These are read from the lines above. No profile was taken.

1. **The wait between saving a transaction and deciding it.** In `surge` and G, jobs are saved within 2.4 s at p99, while transactions wait for 7 to 44 s. That fits [the known gap](../decisions/one-control-loop.md): more is admitted than is voted on, and calls are then refused for shards that are only behind. These runs did not count refusals by their kind.
2. **The applying thread is no cheaper.** In `A@300000`, five of them took 10.7 to 11.6 µs an operation, against 11.1 to 11.4. In `surge` and `deep-due` they took more than before. Why is unknown.
3. **The busiest loop,** at about 80% of a core at 300,000 a second, with the applying thread at 70%. If costs stayed in proportion, it would be full near 370,000.
4. **The lab's clients, in `surge`.** Their cores were full for 29 to 56 s of 60, on both sides, at 28 to 35 µs an operation, against 8 to 12 in A. Retries may be the cause or the effect. Repeat that row with clients on another machine before blaming only the servers.
5. **At 45,000 a second, the replicas' loops** take half of the replicas' cores. In E the lab takes about 233 µs of 450, so reaching 270 needs a cheaper lab as well.

## Not measured

Any change by itself, such as compression or the gathering of prepares; A for a minute, or above 300,000; G at full length; `tenfold-mixed`, `wide`, `flood` and `tallowbrook-failover`; ten million waiting jobs; a lone caller and an idle cluster; and `scripts/versus-xa`.
