# An outage in a crowd

*Partly superseded:* [gateways](gateways.md) replaced the waiting at closed fronts, the pace and the rules for dialling in a crowd.

[The outside check](../reviews/release-check.md#with-a-crowd) gave each replica 2,000 packets a second, a quarter of what its 2,100 streams would like, and then broke things. The cluster stayed down for 44 s, and errors took 6 s.
We thought that redialling during a lost majority was the whole cause. It was one of about eight. With what is here, the check passed in roughly half of its runs. [Ignoring dials](ignoring-dials.md) did the rest. No run of it has given a wrong answer.

Two rigs were used, both on a shared machine, with several runs at once. *The lab* is `short-of-packets-and-replicas.toml`, which kills three followers for 4 s. *The crowd* is the check's scenario, in a copy that skips the final reads.
Most figures are from one run, and runs of the same code differ widely, so small differences mean nothing.

## 1. Somewhere to wait

A closed replica cannot tell a lost majority from being cut off from one that serves. If it keeps its streams, it strands them in the second case. If it sends them away, they dial for as long as the first lasts.

| design | why not |
| --- | --- |
| Keep the streams, and send a few out as scouts | a scout's news has to come back, and is true only of those who can reach what it can |
| Hold every dial open at every replica | each survivor gets a dial from everybody, and holds the whole crowd's sockets |
| Vouch for peers whose port refuses connections | a firewall that rejects looks the same as a dead process, and would trap clients in a minority |
| **Keep the stream, and name the others that are known to be stalled** | chosen. The client goes on dialling only those not named, which are either down, and lose nothing by it, or are the majority |

It replaced the *rest*, a pause that every refusal asked for. By itself it mended nothing:

| the lab | errors over 2 s | service within 5 s | p50, ms |
| --- | --: | --- | --: |
| before | 14 | no | |
| waiting | 5 | no | 15,641 |
| and assuming for 0.5 s that neighbours have lost the same majority | 7 | yes | 1,644 |
| and opening at the slowest pace, if a crowd is waiting | 2 to 7 | yes, in 7 of 7 | 150 to 600 |
| and a head start of 1.5 to 2 s in a crowd | 1, in three of 7 runs | yes | about 170 |
| and a random second before the first dial | none in 9 runs | yes | about 170 |
| or, in place of that, standing back after one dial finds nobody there | none in 20 runs | yes | about 170 |

We kept the last, because it costs nothing when only one replica fails. The first closed front had looked at gossip from before the kill, and sent everybody to the second.

## 2. The crowd collapsed before its first fault

With all that, the check failed on three seeds of three, with gaps of 22 to 52 s. Its 2,100 streams made 6,000 dials in their first 3 s, the replicas' own links got 30 of the 2,000 packets, and it never recovered.

| the crowd, with each change added | longest gap, s | errors over 2 s | packets dropped |
| --- | --: | --: | --: |
| waiting alone | 44 | 63 | 1,012,000 |
| holding clients' replies; one wait for each client; no moves | 19 and 25 | 34 and 484 | 573,000 and 442,000 |
| delayed acknowledgements on new connections; longer elections | 22 | 317 | 430,000 |
| **corking a new connection for 20 ms** | 10 | 787 | 256,000 |
| "stalled" means that nothing commits; a congested front keeps its crowd for 2.5 s | 5 to 9 | 60 to 144 | 115,000 to 153,000 |
| **a firm pace,** which a reply does not end | 6 to 16 | 3 to 58 | 79,000 to 182,000 |
| a first pause of up to three paces; every frame answered at once | under 2.5, twice; 13 | 13 to 42 | 31,000 to 81,000 |
| no grace once a majority has hung up; slower dials to dead peers | under 5 in four of six | **0 in six runs** | 13,000 to 79,000 |
| **excusing every peer while any is swamped** | under 3 in nine of nine | 0 | 11,000 to 37,000 |

- **A dial was far dearer than it had to be.** Linux acknowledges each of a new connection's first packets, and HTTP/2 then sends its settings, headers and welcome one by one. Now it is about three packets. With the delayed
  acknowledgements taken out again, gaps were 17 and 20 s.
- **The pace did not limit clients at all.** A reply gave a client its turn back, so it slowed down only while replies were late, which is to say while packets were being lost. A firm pace allows one frame a second, and the
  answer shares the packet that acknowledges it. A front then carried over 800 streams without loss, where 640 had been too many.
- **Three replicas had died, and the survivors gave them a second's grace,** as if their closed connections might be queues.
- **A new leader stepped down for a follower's 250 ms of silence,** because its own network was fine.

## 3. What we gave back, and what is left

The nine of nine had clients paced from a delay of 100 ms, which an ordinary failover on [a hundred machines](a-hundred-machines.md) reaches. So the pace is now firm only after a second of trips over 250 ms, and falls quickly when trips are quick.
Reminders stayed within the documented 2 s, where those runs had 2.3 or more. The crowd's client was then rewritten to follow the final protocol, by someone who had not seen ours.

| the crowd | runs | missed a promise |
| --- | --: | --: |
| nearly the finished rules, with our client | 10 | 4 |
| with the rewritten client | 4 | 3: gaps of 5.8 and 16 s, and five errors at 2.0 s |
| and turning newcomers away from an overfull front (`66cd94c`, removed by `0b2949a`) | 6 | 3 |

Most misses have one shape. A fault comes 4 s after the last, three replicas are left, and one of them, often the leader, has 900 streams while another has 400. It loses packets, its TCP windows shrink, and the election or the log crawls.
We would next have such a leader hand over, and keep streams from all preferring the last outage's survivors. A replica could also ration what it sends to clients, from the delay on its peers' links.

## Wrong guesses

- **That a peer's connection should be kept for 10 s,** since a new one is slow to make on a full network. After a partition the old one had a tiny window and seconds of stale messages, and two healed replicas took 5 s and more to serve. It is 2 s again.
- **That a replica near its limit knows it.** In the lab the network was full with a delay of a few ms, so nothing that scaled with the delay helped there. Hence the plain `crowded` flag.
- **That welcoming everybody and balancing later is cheapest.** The last survivor then had 1,090 streams, and drowned.

## Review

An attack on the waiting found no breach of safety, and five ways to strand or delay a client or a shard. Each has a test, and was mended: a balancer's address was passed over for good; spares that were out of reach held a crowd up for 11.8 s;
head starts added up to 5.9 s; replicas that all advertise one address trapped their clients; and a shard that came late to a lagging front was not sent on.

A second, on the firm pace, found that it never ended at a front with few streams, and that a stopping replica left without sending the replies that it held. It also found that we had dropped the waiting room's tests by mistake.

## What it costs

- While a pace is firm, a request can take 2 s longer. After an outage that a crowd has waited through, that lasts for some seconds even on an idle network.
- In a crowd, a client whose first dial meets a second dead replica waits 0.75 to 2.25 s more.
- With 100 connections or more, a new gRPC connection's first answer takes 20 ms longer.
- A client that knows the replicas by other names than they advertise cannot wait, and dials each every 2 s.
