# 450,000 a second, on separate machines

## The question, written before the run

On one 32-core machine, five replicas and their load [carry 300,000 operations a second](against-0-3-0-after-the-control-loop.md), with shards that do not sync. Beyond that the cores and the one disk are full, so that machine cannot say what stops the servers.

1. Do five replicas with machines of their own carry 450,000 a second, with shards that sync, through a leader's death? If not, what lasts, and what stops them?
2. `surge-and-outage` collapses on one machine, and row G loses much of its rate, while the lab's clients have filled their cores. Do they still, when the clients have cores to spare?
3. What do 0.3.0's servers do on the same machines?

The smallest cluster that can answer has sixteen machines of 8 cores: the five replicas, ten for the load, and one that checks the history.
Six for the load [were too few](five-replicas-on-separate-machines.md): their disks were full from 150,000 a second.

## The answer

**No. Offered 450,000 through a leader's death, they carried 289,000, and 0.3.0 carried 258,000.** What lasted a minute with no refusal was 200,000. No run broke a promise.

- **The applying thread stops them.** It takes 2.2 to 3.1 µs for an operation here, on every replica, so even a replica that did nothing else would stop between 320,000 and 450,000. No other thread, link or disk was full.
- **The slowest replica that has callers or participants sets the pace.** When its host withheld a third of its processor, the group carried 200,000 to 270,000 while the others were partly idle.
- **The collapse of `surge-and-outage` and of row G is the servers'.** No client's thread passed 70% of a core in any second.

## The machines, and what they are worth

Sixteen virtual machines with 8 cores each (AMD EPYC) and a disk of their own, 1 to 2 ms apart. Their traffic crosses tunnels that use their own cores: 0.4 to 0.8 of one on a replica. So a packet costs more than on a real network.
**Their hosts withheld much, and unevenly:** over a run, up to 48% of a replica's cores and 61% of a load machine's. That moved the figures more than the version did, so each row gives it.
After the fifth run I replaced the replica's machine that had lost most. Its successor was no better.

The newer servers are 03b6f0de, built `--release`, **without LTO,** which 0.3.0's (f0df193d) had. Both ran under 03b6f0de's lab and workloads, with default settings. So nothing here includes later work on the control loop.

```sh
PLAN="workloads/tallowbrook-tenfold.toml --parts 10 --replicas 192.0.2.1:7401,192.0.2.2:7401,192.0.2.3:7401,192.0.2.4:7401,192.0.2.5:7401"
PLAN="$PLAN --set cluster.shard_sync=true --set transactions.rate=300000 --set jobs.rate=150000 --set duration_s=20"
PLAN="$PLAN --set fault=[{at_s=4,do=\"kill\",target=\"leader\",for_s=6}]"
gavel-lab merge $PLAN --listen 192.0.2.9:7400 --out tenfold
gavel-lab share $PLAN --merge 192.0.2.9:7400 --out /dev/shm/lab --data /var/tmp/lab --gavel SERVERS --replica 0   # 0 to 4
gavel-lab share $PLAN --merge 192.0.2.9:7400 --out /dev/shm/lab --data /var/tmp/lab --part 0                      # 0 to 9
```

Each second, a sampler on every machine read `/proc` and the server's metrics. The lab's own report had no figures for the servers' threads, which was a bug of `share`.

## Every run

Waits are in ms, until decided. Shards synced unless the row says not. The first column is the order in which they ran, and the last is the most that a replica's host withheld.

| | offered | seconds | servers | carried | p50 / p99 | p99 in the 5 s after the kill | tries refused | elections | stolen, % |
| --: | --- | --: | --- | --: | --: | --: | --: | --: | --: |
| | **The leader is killed for 6 s** | | | | | | | | |
| 6 | 450,000 | 20 | newer | 289,300 | 13,700 / 30,600 | 28,461 | 5.9 million | 1 | 15 |
| 7 | | | 0.3.0 | 257,900 | 14,300 / 30,500 | 29,213 | 7.6 million | 2 | 32 |
| 13 | 300,000 | 20 | newer | 236,600 | 3,046 / 17,300 | 19,316 | 3.2 million | 2 | 48 |
| 14 | | | 0.3.0 | 271,200 | 126 / 7,446 | 214 | 1.3 million | 2 | 12 |
| 8 | 250,000 | 20 | newer | 250,200 | 100 / 330 | 276 | 0 | 1 | 13 |
| 9 | | | 0.3.0 | 250,300 | 70 / 268 | 158 | 75,000 | 1 | 11 |
| 19 | | | 0.3.0 | 227,600 | 379 / 19,500 | 18,049 | 3.0 million | 3 | 26 |
| 20 | | | newer | **199,900** | 3,073 / 18,300 | **20,547** | 4.1 million | 1 | 36 |
| 21 | | | 0.3.0 | 253,600 | 123 / 5,893 | 8,411 | 1.1 million | 2 | 37 |
| 22 | | | newer | 250,200 | 67 / 598 | 151 | 0 | 1 | 17 |
| | **No fault** | | | | | | | | |
| 1 | 150,000 | 12 | newer | 150,000 | 45 / 150 | | 0 | 0 | 27 |
| 23 | 200,000 | 60 | newer | 200,000 | 57 / 237 | | **0** | 0 | 17 |
| 24 | | | 0.3.0 | 200,000 | 56 / 194 | | 73,700 | 1 | 19 |
| 15 | 250,000 | 60 | newer | 250,100 | 99 / 4,506 | | 482,200 | 0 | 18 |
| 16 | | | 0.3.0 | 249,400 | 115 / 5,127 | | 2.4 million | 2 | 23 |
| 3 | 300,000 | 15 | newer | 298,000 | 111 / 1,030 | | 0 | 0 | 32 |
| 10 | 300,000, not syncing, profiled | 12 | newer | 223,400 | 2,806 / 13,800 | | 1.4 million | 0 | 46 |
| 4 | 450,000, not syncing | 12 | newer | 314,000 | 4,946 / 18,300 | | 2.5 million | 1 | 25 |

Runs 17 and 18 tried changes to the applier and the loops, which took turns within each run: 250,000 at 77 / 1,059, and 45,000 at 63 / 175, with shards that did not sync. Both passed the check.

**These runs show no difference in rate between the versions.** Of the five pairs with a kill, whichever had the quieter hosts did at least as well. Only the newer servers had runs with no refusal.

| | servers | carried | p50 / p99 | jobs saved, p99 | tries refused | normal again | stolen, % |
| --- | --- | --: | --: | --: | --: | --- | --: |
| `surge-and-outage` (2, 11) | newer | 175,900 | 4,800 / 41,100 | 3,240 | 5.9 million | never | 16 |
| | 0.3.0 | 153,600 | 1,749 / 60,400 | 46,900 | 11.0 million | never | 20 |
| G: 750,000 for 10 s, then 25,000 (5, 12) | newer | 245,500 meanwhile | 11,700 / 29,000 | 27,400 | 6.6 million | cleared 29 s later | 30 |
| | 0.3.0 | 276,400 meanwhile | 11,100 / 29,800 | 24,500 | 5.9 million | cleared 26 s later | 33 |

## Where the time goes

The load is open, so its length is fixed, and the phases are those of a request. Waits are **typical / 90% / 99%**, in ms. Shares of time are ranges over the machines, in seconds 1 to 59 of run 23, and 1 to 19 of run 6, without the replica that was killed.

| | what lasted: 200,000 (run 23) | asked for: 450,000, with a kill (run 6) | least |
| --- | --- | --- | --: |
| carried | all | 289,300 | |
| the hardware's limit, by the slowest applier | 350,000 | 360,000 | |
| a transaction, until decided | 57 / 102 / 237 | 13,700 / 21,300 / 30,600 | 8 |
| until applied | 69 / 131 / 305 | 13,700 / 21,300 / 30,600 | 9 |
| a job, until saved | 21 / 39 / 108 | 651 / 3,809 / 5,140 | 4 |
| the generator is late | 0.8 / 2.4 / 13 | 0.8 / 1.9 / 40 | 0 |
| **Inside a replica:** the mean / the bucket that holds the p99 | | | |
| gathering a parcel | 0.3 / 2 | 0.2 / 5 | 0 |
| committing | 8.6 / 30 | 24 / 75 | 2.6 |
| waiting for the applier | 2.4 / 15 | 13 / 75 | 0 |
| from saved to its outcome: the shards, and a second round | 41 / 200 | 82 / 200 | 4 |
| **% of a machine's cores** | | | |
| replicas: computing | 17 to 21 | 27 to 31 | |
| in the kernel, mostly for packets | 16 to 20 | 21 to 26 | |
| waiting for the disk | 1 | 1 | |
| stolen | 2 to 16 | 5 to 15 | |
| idle | 43 to 60 | 30 to 41 | |
| load machines: computing; kernel; disk; stolen | 8 to 15; 18 to 28; 12 to 21; 6 to 41 | 8 to 25; 13 to 24; 7 to 13; 1 to 41 | |
| **The parts that could fill** | | | |
| the applying thread, % of a core: ran; waited for a core | 47 to 57; 2 to 5 | 67 to 80; 6 to 14 | |
| the busiest loop, % | 56 | 55 | |
| the leader sends, MB a second | 198 | up to 355 | |
| a replica writes, MB a second; a sync, in ms | 66; 0.5 to 0.9 | 98; 0.8 to 1.2 | |
| a load machine's disk, % busy | 54 to 94 | 42 to 86 | |

**How the least is counted.** The quickest round trips, by the clock readings, were about 1 ms, and a sync takes about 0.6. A transaction through a follower needs six round trips and three syncs, and a job three and one. Computing and queueing count as nothing.
The limit of the rate is one second over the slowest applier's time for an operation, 2.8 µs in both runs. So the rate is within a fifth of this design's limit, and a typical wait is seven times the least.

**Why the last were last.** At 450,000 they stood in the gateways' queues, which held up to 346,000 calls each, or had been refused there. Past the queue a call took about 0.1 s. The election itself left no gap over 13 ms between answers.
At 200,000 the largest share is between saving and the outcome, where a transaction waits for the slower of two shards, on machines with up to 41% stolen and disks up to 94% busy. Single calls were not traced.

## What stops them

**1. The state, and not the deliveries.** An applier with no participants took 2.3 to 2.6 µs, and the differences between machines were larger than what 1,300 participants add.
In five profiles, `apply_batch` itself had 13 to 22%, `begin` 5 to 8, the look-ahead about 7, and the kernel 5 to 11. No function that builds deliveries had 3%.
I first took the leader's applier for the dearest, since it was the busiest in three runs. It was one slow machine, which stayed the busiest as a follower.

**2. A starved follower keeps its participants for seconds.** In seconds 6 to 8 of run 15, one follower's calls took 360 to 750 ms to commit, while its applier was under half busy: it was behind in *receiving* the log.
Every transaction with a shard there waited for it, so everybody's outcomes went from 60 ms to 300 and 400, and open transactions from 27,000 to 102,000. This is what turned 250,000 into a p99 of 4.5 s: the calm seconds of that run had about 120 ms.
An applier that is not busy does not narrow the throttle. Spare replicas make up for a slow one in the log, but not in serving.

**3. The busiest shard was starved, and not slow.** Open transactions stop at about 100,000, where the 4 KiB set aside for each awaited vote fill three quarters of `backlog-mib`. Calls for the shards that owe most are then refused with `shard_unavailable`.
Their retries are all for those same shards, so it lasts. In row G, for 15 s after the overload had ended, every refusal was of that kind, the rate fell from 340,000 to between 165,000 and 270,000, and the shards' threads were 15 to 25% busy.
Run 20 fell into the same trap at only 250,000. These servers sent a shard one page of work for each round trip through the applier, which is longer here than on one machine.

**4. Queues are not evened.** In row G one gateway held about 180,000 calls for 15 s while two were almost empty. In the surge the leader's was nearly empty while three others refused, with as many streams each.

**5. A leader that loses its processor is voted out.** In runs 4 and 5 that was right, and took 77 and 99 ms. The old leader then fell so far behind that it fetched a snapshot. Five seconds later, run 5 had another election, which no fault called for.

After the outage in `surge-and-outage`, the gateways counted 2,750 participants for 30 s, where there were 1,600. Streams that had been left were probably still open. I did not find out whether that misleads the spreading of streams.

## What this does not show

Machines that keep their cores. With none stolen, the arithmetic above gives 320,000 to 450,000, and 450,000 with any margin needs an applier of about 1.7 µs.
The leader would then send 450 MB a second, near the 530 that [such machines carried](five-replicas-on-separate-machines.md). Only three pairs ran at 250,000, and one at each other rate.
