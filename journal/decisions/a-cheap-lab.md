# A lab that leaves the cores to Gavel

## The problem

The lab's clients, shards and workers took 50 to 78 µs an operation. At 450,000 a second that is 22 to 35 cores of 32. The aim was under 20 µs, with no check dropped.

A profile at 37,500 a second showed tasks, timers and channels for each call in the clients, and the store and its journal in the shards. Allocation led in both.

## What changed

| part | now | what else was considered |
| --- | --- | --- |
| clients | one task for each client, on the SDK's batches; so are preloads and final reads | |
| payloads | generated into shared 8 KiB buffers, with the same bytes as before | Slices of one fixed buffer would repeat, so they would compress, and a swapped payload could pass |
| pacer | its spacing counts from the last deadline | It used to count from the end of the work. The p99 of lateness did not improve: see below |
| shards | dealt out in turn. Those that neither sync nor have faults keep counters in memory, behind the real ledger | A test holds the counters to the real stock shard's votes and details |
| history | in `/dev/shm` until the run ends. A process that no fault hits does not write before each act | |
| checker | deals events into piles through temporary files, and reads the history twice | Each pass of 48 million events used to read all of it again |
| workers | still one Tokio timer for each job | A shared timer was not built. Timers were about 5% of the workers' profile, or 0.2 µs an operation |

The changes were timed together, and not one by one.

## Figures

On an otherwise idle 32-core virtual machine, with 1ceb87d's five replicas and `tallowbrook-tenfold`'s mix. Three runs of 6 s, alternated. The new lab is fb64408.

| offered | figure | 1ceb87d's lab | the new lab |
| --- | --- | --- | --- |
| 105,000 | clients, µs an operation | 29.8, 28.2, 27.3 | 24.5, 23.9, 24.4 |
| | shards | 22.0, 22.1, 23.5 | 12.9, 12.4, 13.2 |
| | workers | 6.8, 7.0, 7.6 | 6.9, 6.9, 7.0 |
| | p99 to decided, ms | 438, 795, 150 | 183, 292, 129 |
| | p99 of the generator's lateness, ms | 5.9, 2.5, 1.4 | 4.3, 2.1, 3.0 |
| 45,000 | clients, µs an operation | 76, 73, 74 | 81, 80, 80 |
| | shards | 45, 45, 45 | 30, 30, 29 |
| | workers | 17, 18, 18 | 17, 17, 17 |
| | p50 to decided, ms | 24, 14, 16 | 16, 16, 16 |
| | p99 | 77, 33, 38 | 78, 83, 70 |
| | p99 of the generator's lateness | 1.1, 0.9, 1.0 | 2.6, 1.5, 2.0 |

**The wrong guess was that the cost is for each call.** At these rates it is for each packet: the new lab takes 5.7 cores at 45,000 a second, and only 4.6 at 105,000, where the pacer gathers for 1 ms.

The worse p99 at 45,000 is not explained. A second comparison, on a host that was withholding cores, gave 119 and 67 ms for the old lab, and 95 and 137 for the new. Compare servers only under one lab.

No group carried 450,000 yet. So eight runs of an eighth of the workload, each with one replica, shared the machine for 60 s, at 48ebe84, which also has a cheaper SDK. That was run once.

| | |
| --- | --- |
| carried, all together | about 403,000 a second. The machine was full, and the load was 3.5 to 6.3 s late at p99 |
| the lab, µs for each operation carried | **23:** clients 12.0 to 12.8, shards 7.9 to 8.1, workers 2.6 to 2.8. That misses the aim, and includes the retries of an overload |
| reading 29.3 million keys back | 51 s |
| checking one run's 3.7 million keys alone | 2.1 s, 21 s of processor time, and 2.8 GiB on 32 threads. Its history was 418 MB |

Each load process there had 56,000 a second to send, which needs 0.7 of a core: too little to spare on a full machine. So the default went back from 100,000 a second for each process to 40,000. That was not timed.

## 1ceb87d's servers under the new lab

One run each, of 6 s; C had 4 s.

| row | |
| --- | --- |
| A, offered 200,000 | carried 122,500 |
| C, offered 140,000, with the logs in memory | carried 100,000, with a core thread at 100% |
| F | p50 of 4.6 ms |
| H | p99 of 111 ms, and 124 in the worst second |
| I; idle | 3.19 cores at a p50 of 2.9 ms; 0.16 cores |

## The replicas alone

For row C, the lab's own processes hold the links, and the SDK's ledgers and worker sessions run without its connection. So the history and the checker are the usual ones.
A separate feeder could be cheaper, but would need a second, weaker checker.

## RabbitMQ

The first driver used `lapin`. It added 53 packages to the lock file, one with a licence that `deny.toml` does not allow. `amqprs` adds three. It writes each message by itself, which may cost RabbitMQ a little.

One search, with five nodes each and steps of 2 s, on a host that was withholding some time. It was cut off before Gavel's limit had been narrowed to 10%.

| | jobs a second, within a p99 of 250 ms | p99 at 77,800 a second, ms |
| --- | --: | --: |
| RabbitMQ 4.2.5 | 78,500 | 108 |
| Gavel at 48ebe84, before the state was rewritten | 246,000 | 16 |
