# A hundred machines

*Partly superseded:* [gateways](gateways.md) replaced the pace, the refusals that wait, and the gathering of streams by machine.

**The problem.** With its load on a hundred machines, the peak [collapsed in every run](surviving-a-failover.md#7-a-hundred-machines), although 32 machines with the same connections and requests had
carried it. We had blamed redialling, and planned to make closed fronts cheaper. That would only have softened the end of the story. There were two causes, and it took the cure of both.

Unless a row says otherwise, figures are from one set of 106 virtual machines: five replicas with 8 cores, a hundred parts with 1, and the merge. Each is one run, in ms. The host took up to
31% of a replica's time, which moves a figure by more than most of our choices do.

| | the worst `p99_next_5s` |
| --- | --- |
| before (on other machines) | collapsed, four times in four |
| 1. a pace | survived a kill and a pause, and collapsed at the third fault |
| 2. and refusals that wait | no storm, but 90,000 calls behind on a front by the third fault; stopped |
| 3. and a machine's streams on one front | 1,071 |
| 3 with no pace | 36,133, and service stopped for 6 s |
| 3, tuned | 664, 710, 717, 740, 814, 952 and 1,674 |

## First, a collapse on one machine

Loopback has no limit on packets, which is why nothing of this had ever shown there. `replica_packets_per_s` now gives each replica one, with a queue that drops. At three tenths of the peak and
24,000 packets a second, a fifth fewer than it would like, the old server collapsed within seconds. `workloads/faults/short-of-packets.toml` is a smaller case, which the tests run:

| packets a second | before: p50 and p99 | after |
| --- | --- | --- |
| 7,000 | 54, 104 | 27, 97 |
| 5,000 | 4,655, 12,847, and 48 jobs run again | 84, 264 |
| 4,000 | no leader | 278, 556 |

## 1. A pace

Nothing made packets fewer when there were too many. Now a crowded front watches how long its parcels take, and the longer that is, the longer it leaves between two messages to a shard. It
asks workers, and in the end clients, to hold a frame until the last has had a reply. What waits travels together. The waiting is no part of a parcel's trip, so the pace cannot feed itself.

On one machine, at 24,000 packets a second, through a kill and a pause of the leader:

| a shard's wait, as a multiple of the delay | delay counts from | falls within | p50 | worst `p99_next_5s` |
| --- | --: | --: | --: | --: |
| none | | | | collapsed |
| 1 | 20 | 1 s | 129 | 629 |
| 2 | 20 | 3 s | 74 | 389 |
| 2 | 20 | 8 s | 73 | 425 |
| 4 | 20 | 3 s | 78 | 627 |
| 3 | 10 | 3 s | 56 | 359 |

A pace that fell quickly let the queues fill and empty by turns. On the hundred machines, 1, 2 and 3 could not be told apart, and we kept 2.

**Wrong guess:** that clients should slow down early, since they send most of the packets. At two requests a second each, a wait of a second saved a fifth of their frames, and made p99 1,440 with nothing
failing. They now wait only when trips take over 300 ms.

## 2. Refusals that wait

One slow front holds a quarter of the shards, so 44% of all transactions wait for it. Every front soon had its 100,000 calls, and refused the rest at once: 40,000 a second, each in a packet of its own, and each
retried. Under strain, a refusal for lack of room now travels with the stream's next frame, and asks for the slowest pace. A front that lags also sends its shards away, long before it closes.

## 3. The number of machines

With the pace, a follower had a quarter fewer packets than before, its tunnel was 70% busy, and a ping to it from the idle leader still took 13 to 67. Putting the replicas' data in memory changed nothing.
These tunnels keep a connection for each pair of machines, and the log has to take its turn among them. So we had each part's connections prefer one replica, by a hack:

| machines that a follower hears from | ping between followers, median | a parcel's trip |
| --- | --- | --- |
| 100 | 24 to 60 | 25 to 430 |
| about 40 | 5 to 25 | 25 to 330, mostly under 100 |
| 26 to 32, as built | | 20 to 80 |

We do not expect a plain Ethernet to care. Networks that batch or encrypt for each pair of machines should, and elsewhere it costs one move for each stream.

| how to keep a machine's streams together | why not |
| --- | --- |
| The SDK orders the replicas by its host's name | one machine with 20,000 connections would send them all to one replica, and balancing would scatter the rest again |
| Fronts hash the address to a home | a hundred machines share out unevenly, and by our count a failover would move 44% of the streams, not 25% |
| **Fronts tell each other how many they have from where, and the few join the many** | chosen. It needs nothing of the SDKs, and one large machine is simply balanced as before |

The first rate of gathering was a fixed 500 streams a second. On the small test's network that was itself an overload, and made p99 1,000 where it had been 100 to 200. It is now a part of the crowd.

## 4. With two replicas down

Three of these machines cannot carry the peak, so this is a test of overload. At first it broke the promise of 5 s, and then committed nothing for 18.

- A front let 32 MB of new work into its link to the leader, and its acknowledgements of the log waited behind that. It now lets in 4 MB, and the rest waits in the lobby.
- Links were dropped after 1 s without an acknowledgement, and had 300 ms to connect again. They now have 2 s and 900 ms.
- The leader stepped down whenever one of its two followers was late. While trips are long, and just after a crowded election, a peer may be silent for 1 s.

| | transactions a second | elections | promises |
| --- | --: | --: | --- |
| before | 21,140 | 4 | one broken |
| after, twice | 19,179 and 18,964 | 0 | kept |

Over half of what a follower then receives is retries, with their payloads. The SDK's budget for them is for each connection, and lets four a second through even with no success. That is what we would mend next.

## What did not help

- **More of the log in flight.** With 32 appends, the worst figures were 814 and 710; with 128, 952 and 664. It is 32 again.
- **A refuge** (`5b9850c`, removed by `385530d`): each front named the replica that a machine's streams should all try first if it failed. After a follower's death, the others heard from about 40 machines
  and not 55, but p99 was 1,781 against 999, and with two down nothing changed.
- **A narrow window that grows with the delay,** for a lobby that has met a backlog. Its one run gave 1,310, and lost machines cut short the runs that it was to be compared with. It was never committed.
- **Looking through the calls less often** when there are 60,000. It saves the core thread's time, which was not what limited that run. We kept it.

[A review](../reviews/review-of-pacing.md) then found five more faults, among them streams that went round in a ring while one replica was down. Every figure above with a replica down includes that.

## Where it ended

At `21fa6ce`, three runs gave 733, 1,149 and 1,459, and kept every promise. So did the thirteen other runs of that commit, of which three were overloaded: [docs/performance.md](../runs/performance-before-gateways.md) has them.
One loop was left: when the majority was lost on a network that was already full, redialling kept it down. [That has its own story.](an-outage-in-a-crowd.md)

At `0544981` three runs gave 502, 511 and 704, and at `5b71154` 512, 577 and 625. Those hosts took 4 to 11% of a replica's time, where the earlier took 9 to 19%, so we do not know how much of the gain is ours.
Two replicas down now carry nearly the whole load, 2 to 3 s late, where they carried three quarters.
