# Where the time goes in 0.3.0

The main job at full size, on f0df193d's servers with their defaults: a transaction over two shards, or a job, while the leader fails in five ways.
**Everything shared one virtual machine,** with 32 cores (AMD EPYC) and one disk, so no packet crossed a wire. Five replicas synced, and the shards did not. [Cores were set aside.](../decisions/cores-set-aside.md)

Each workload ran once, for 85 s, and kept every promise, over 20.3 and 4.3 million keys. The machine was otherwise idle, but for the profiler and samplers, which took about a fifth of a core.

```sh
scripts/benchmark tenfold-failover tallowbrook-failover --set cluster.shard_sync=false --stages --threads 8
perf record -a -g -F 29 -- sleep 85   # during each
```

## The table

Waits are in ms, from when a request was due: **typical / 90% / 99%**. The load is open, so its length is fixed, and the phases are those of a request.

| | `tenfold-failover` | least | `tallowbrook-failover` | least |
| --- | --- | --: | --- | --: |
| operations a second, all carried | 225,000, from 64 clients | | 45,000, from 20,000 | |
| **the worst p99 in the 5 s after a fault** | **2,008** | 16 | **65** | 5 |
| tries refused | 1,030,541 | | 0 | |
| seconds in which the host took over half a core; had a slow disk | 36; 17 | | 4; 0 | |
| **The whole run** | | | | |
| a transaction, until decided | 28 / 265 / 1,328 | 1.4 | 11 / 17 / 33 | 1.5 |
| the same in the median second | 27 / 36 / 49 | 1.4 | 11 / 16 / 23 | 1.5 |
| until applied | 32 / 314 / 1,429 | 1.4 | 24 / 41 / 54 | 1.5 |
| a job, until saved | 14 / 104 / 784 | 0.7 | 5.1 / 8.2 / 17 | 0.8 |
| until started | 14 / 136 / 815 | 0.7 | 5.6 / 9.2 / 18 | 0.8 |
| **Until decided, in the 5 s after** | | | | |
| kill | 22 / 29 / 48 | | 12 / 18 / 30 | |
| pause | 24 / 31 / 134 | | 10 / 15 / 47 | |
| isolate | 29 / 45 / 90 | | 11 / 15 / 58 | |
| split | 158 / 636 / 1,756 | | 10 / 15 / 65 | |
| deafen | 271 / 1,272 / 2,008 | | 10 / 15 / 46 | |
| **A request's phases.** Inside a replica, these are the upper bounds of a histogram's buckets | | | | |
| the generator is late | 0.8 / 1.3 / 3.9 | 0 | 0.2 / 0.5 / 1.3 | 0 |
| its key is looked up | 0.25 / 0.25 / 5 | 0 | 0.25 / 0.25 / 0.25 | 0 |
| it waits for a parcel | 0.25 / 1 / 3 | 0 | 0.25 / 0.5 / 2 | 0 |
| it is committed | 5 / 15 / 150 | 0.6 | 2 / 5 / 7.5 | 0.6 |
| it is applied | 3 / 10 / 50 | 0.001 | 1 / 2 / 5 | 0.001 |
| from saved to its outcome: the shards, and a second round for their votes | 15 / 100 / 500 | 0.7 | 7.5 / 10 / 20 | 0.8 |
| the reply waits for a frame | 0.25 / 1 / 2 | 0 | 0.5 / 1 / 2 | 0 |
| **% of their cores: computing / in the network stack / in the disk's / switching and other kernel work / idle or stolen** | | | | |
| replicas, with 18 cores and with 7 | 45 / 7 / 2 / 5 / 41 | | 43 / 12 / 6 / 8 / 32 | |
| gateways, with 9 | | | 28 / 25 / 0 / 5 / 42 | |
| clients, with 6 and 5 | 33 / 12 / 0 / 4 / 52 | | 50 / 15 / 0 / 12 / 24 | |
| shards and workers, with 7 and 10 | 34 / 2 / 0 / 3 / 61 | | 54 / 10 / 0 / 12 / 24 | |
| **What they waited for, in % of the time** | | | | |
| a replica's log, for a sync | 57 to 61, at 1.5 ms each | | 49 to 52, at 0.6 | |
| the busiest applying thread: ran / for a core / for entries | 69 / 2 / 29 | | 23 / 11 / 66 | |
| the busiest replica's loop: ran / for a core / for messages | 53 / 3 / 44 | | 57 / 22 / 21 | |

The shares of time cover the whole 85 s. They come from the profile, from `schedstat`, and from the replicas' own timing of syncs. A thread's last share is the remainder, so it includes time when its replica was paused or cut off.

**How the least is counted.** Just before the runs, a round trip over loopback between sleeping threads took 70 µs, so a hop is 0.035 ms. A direct write and sync, with five writers, took about 0.55 ms.
A transaction needs two syncs and 8 hops, or 12 through gateways. A job needs one sync and 4 hops, or 6. Computing and queueing count as nothing.

A silent leader is suspected after 50 ms, which is a setting and not the hardware's. That is 1% of the 5 s, so the p99 is the wait of a request that is due as it ends: 1.3 ms for an election (six hops and two syncs), its own 1.4, and the 50 ms of work ahead of it, at the 1.2 µs that the state alone takes to apply an operation.

So a typical transaction takes 20 times the least at 225,000 a second, and 7 times at 45,000.

## Why the last were last

**At 225,000, the host stumbled and the servers made it worse.** All 20 seconds with a p99 over 500 lie between 45 and 73 s.

| second | the host | a sync, ms | commit, ms | appliers, % busy | idle cores | refused | p99 |
| --: | --- | --: | --: | --- | --: | --: | --: |
| 17 | calm | 1 | 3 | 47 to 70 | 16 | 0 | 32 |
| 46 | a slow disk, once 21 GiB had been written; 2 cores stolen | 9 to 23 | 38 to 52 | 45 to 67 | 13 | 43,000 | 1,415 |
| 56 | 12 cores stolen, and a slow disk | 9 to 11 | 33 to 39 | 50 to 63 | 7 | 66,000 | 2,237 |
| 71 | a slow disk | 9 to 10 | 86 to 195 | 33 to 35 | 23 | 150,000 | 2,317 |
| 72 | calm again | 1 | 5 to 6 | 82 to 97 | 14 | 52,000 | 1,671 |

- **Refusals, and the backoff after them, seem to be most of the tail.** Even in the worst second a commit averaged at most 0.2 s, while callers waited 2 s. That is by subtraction: single calls were not traced.
- **Then the fullest appliers limit the recovery.** In second 73, those with 1,350 and 1,000 participants were 90 and 95% busy, and those with 250 and none, 70 and 75%.
- **Participants are uneven from the start,** and not only after failovers: 50, 1,250, 750, 550 and none. The first four faults hit a leader with 50 or none, so they were the easy case. Only the last made many move.
- **A calm host would miss 100 ms too.** The pause met no trouble, and stopped commits for 54 ms. But what was due in its first three tenths of a second had a p99 of 336, 237 and 140. That was not traced further.

**At 45,000, the last were those due just as a leader fell silent.** In the first tenth of a second their p99 was 91 to 125, of which about 50 is the timeout. After that, no tenth of those 5 s passed 54.
The ordinary wait there is packets and queues for cores: 7.7 TCP segments and 6.8 switches of thread for each operation, against 0.6 and 0.5 on shared connections.

## The plan

Processor time is in µs for an operation, over the whole cluster. The floors were measured earlier, on machines of this kind.

| stage | at 225,000 | at 45,000 | floor | how it is counted |
| --- | --: | --: | --- | --- |
| standalone gateways | | 122 | 14 | two sends, of 7 µs each if the receiver is awake |
| replicas' loops | 23.1 | 42 | 3.4 at 225,000, for this row and the last two together | 0.6 segments at 5.5 µs. Encoding is not counted |
| applying, five times | 12.5 | 21 | 6 | the state alone, at 1.2. A lean model of it took under 0.4 |
| the log, consensus and peers | 6.7 | 35 | about 6 | five lean replicas that synced, at a million a second |
| archive, snapshots and the rest | 4.6 | 9 | not measured | |
| the lab's clients | 13.0 | 88 | | |
| its shards and workers | 11.8 | 169 | | |
| **in all** | **72** | **485** | | |
| bytes to a replica's disk | 434 | 1,430 | 190; 450 | the payloads and a key, once |

In order. The gains are aims, and none has been measured here.

| | change | the measurement behind it | aim |
| --- | --- | --- | --- |
| 1 | One control loop for overload, which queues a short backlog in order and reopens at once. Build it in the simulator, with a disk that slows | a million refusals; waits ten times the commit's | a stall costs its own length and the time to drain |
| 2 | Reuse the log's segments early, and shrink entries | the disk slowed after 21 GiB, at 460 MB a second. Under half of that is payload and keys | no slow spell in this run |
| 3 | Spread shards and workers by their appliers' load, from the start | 1,250 on one replica, and none on another | the busiest applier near the mean |
| 4 | Build deliveries and answers off the applying thread | 3.1 µs on the busiest, about 2.1 on one with no participants, and 1.2 for the state. `many-queues` takes 5.7 | 1.5 µs. At 3.1, the thread is full at 325,000 a second |
| 5 | Trace the 300 ms after a silent leader | a gap of 54 ms, and waits of 336 | 100 ms on a calm host |
| 6 | The edges: gather participants' work, and build with a profile | loops and lab are two thirds of the 72 µs, and mostly computing | 50 µs, so that 400,000 a second takes 20 cores |
| 7 | Replicas on machines of their own | here five share one disk, and the host took up to 12 cores | to learn what stops 450,000 |

The first two decide the tail, and the next two the capacity. None of these aims at twice the least for a typical request: it is the sum of many short waits for batches, which keep its cost down. Make this table again after each change.
