# P1: links that were made through a full queue carried nothing

This follows [the crowd's first fixes](p1-the-crowd.md).

## How it showed

With five gateways, healthy workers lost their jobs in two runs of four, at the end of "gateways keep changing home". One gateway's queue overflowed for over 20 s, though its frames were spaced out as far as they go.
With embedded gateways, a replica that had been down for 2 s took 5 s to catch up, and a wiped one 15 s. So three replicas carried the crowd for most of a run.

## Cause

Every packet of each gateway was recorded. Participants' claims and repeated calls were not what filled the network: the crowd sent fewer frames in the overflow than before it.

1. **Linux starves a connection that is made through a queue.** It lets a socket have two buffers in the machine's own queue (TCP small queues), and sizes them by the least round trip that the connection has seen.
   An old link's were up to 49 KB. A new one's were 2,896 bytes, which through a queue of 250 ms is 23 KB a second. A gateway's links fell from 135 KB a second to between 3 and 22.
   So each new link timed out in its turn. A replica that was catching up got 290 KB a second through its leader's queue of 20 ms, in the same two buffers.
2. **HTTP callers then kept the queue full.** Their calls failed, and were repeated, on a new connection for each that was waiting. Their share went from 150 packets a second to over 1,000, of 2,000.
   No spacing reaches them, and the doorman spared them.
3. **The log took whatever the leader's streams gave up,** since entries shrink as commits get quicker. So the leader's queue never emptied. Bare acknowledgements of its peers' messages were another 400 packets a second.

## Fix

| fix | test |
| --- | --- |
| A congested gateway keeps a silent link for up to 3 s. It gives up on its calls after 1 s, as before | `a_congested_gateway_keeps_a_silent_link…` |
| After 0.75 s of a queue over 100 ms, the doorman spares nobody, and HTTP/1 connections are closed after their answers, until the queue has gone | `spared_hosts_cannot_keep_the_queue_overflowing` |
| The door opens within about a second of a storm, where it took five | `the_door_is_open_a_second_after_a_storm` |
| A crowded leader makes an entry every 40 ms | `a_crowded_leader_makes_few_entries` |
| A crowded replica tolerates hardly any queue while another catches up, for up to 15 s | `a_crowded_replica_tolerates_no_queue…` |
| A crowded replica delays its acknowledgements to its peers | only the crowd shows it |

Each test was seen to fail without its fix. They hold the rules, and not the kernel's part, which only the crowd shows.

**Should a live gateway that hears its workers ever cost them their leases?** Only if it reaches no replica for a whole lease, which is 16 s while the replicas hear of congestion at any gateway, and otherwise 4 s. The cluster cannot tell that from its death.
It then tells its workers that it is unavailable, and they look elsewhere. It cannot vouch for them, since only a heartbeat may renew a lease. The bug was that it cut itself off.

## Runs

Release builds on 11 cores, of a machine with a load average of 26 to 390. The recorders stalled for 0.5 to 2.3 s in each, so single runs differ by more than most changes do. No check of safety failed, and no worker lost a job.

| gateways | seed | code | exit code | longest gap, s | searches over 5 s | checks that failed |
| --- | --- | --- | --- | --- | --- | --- |
| five | 2813 | 85956c9 | 0 | 0 | 0 of 6,096 | none |
| five | 2812 | 85956c9 | 0 | 0.79 | 4 of 7,829 | none. Three queues overflowed for 5 to 9 s; this run was traced |
| five | 2812 | the doorman spares nobody | 0 | 0.45 | 11 of 8,192 | none. One queue still overflowed for 7 s |
| five | 2812 | and links are kept, and HTTP is closed | 2 | 0.11 | 0 of 6,254 | one gateway was not short enough of packets |
| five | 2813 | all but making way for a laggard | 0 | 0.67 | 7 of 6,275 | none. By mistake the check was newer than the binary, which broke some streams |
| five | 2812 | the same | 0 | 0.24 | 5 of 7,530 | none |
| five | 2814 | the same | 2 | 0.13 | 0 of 6,347 | one gateway's queue never overflowed, which the check demands of its own workload |
| embedded | 2811 | 85956c9 | 2 | 7.27 | 2,363 of 11,685 | the 5 s, the 2 s, most calls over 1 s, streams slow to leave a minority, faults that missed the leader |
| embedded | 2812 | 85956c9 | 2 | 0.51 | 667 of 6,890 | the last three of those |
| embedded | 2811 | the doorman, delayed acknowledgements | 2 | 0.81 | 1,118 of 10,860 | the same, and one replica was not short enough of packets |
| embedded | 2811 | and a door that opens sooner | 2 | 2.46 | 1,792 of 10,174 | most calls over 1 s, faults that missed the leader |
| embedded | 2811 | and spaced entries | 2 | 0.63 | 320 of 7,256 | the same |
| embedded | 2812 | the same | 2 | 2.55 | 1,835 of 11,920 | the same |
| embedded | 2812 | and making way for a laggard | 2 | 1.46 | 271 of 8,460 | the same |
| embedded | 2811 | the same | 0 | 0.52 | 496 of 8,489 | none |
| embedded | 2813 | a15af9e | 2 | 1.42 | 47 of 9,437 | most calls over 1 s on one replica, a fault that missed the leader |

The third and fourth of each kind also spaced frames out further while streams were arriving. That made calls slower and left packets unused, and was dropped.

## What is still open

With two of five replicas missing, each of the rest has 700 streams. These are a replica's packets in a second, as measured:

| | packets |
| --- | --: |
| 700 streams, at 1.5 to 1.75 each | 1,050 to 1,250 |
| the peers: messages, and acknowledgements | 400 to 450, and 600 or more on the leader |
| callers that use no SDK, and shards | 150 to 300, and 500 in an outage |
| in all, of 2,000 | 1,600 to 2,350 |

A newcomer costs about five more, so 100 a second need 500. The 840 streams of two replicas, or the 1,260 of three, therefore get in over 3 to 6 s, after a search has begun, and the last are late.
At that spacing a call waits for its stream's next frame, and often for the one after, so about half take over 1 s. This shows that there is no room, not that no design could make any.

One connection for both directions between replicas [was tried later](p1-what-did-not-help.md), with other savings.

## Cost

- After a network heals, a congested gateway's link can take 2 s longer to come back.
- In an overflow that lasts, an operator's or an HTTP client's dial can go unanswered too, beyond 60 a second.
- Under a crowded leader each round of consensus takes up to 40 ms longer.
- While a replica catches up, calls on crowded replicas wait longer for their frames.

## Attack

**Kept links.** In the simulator, the only gateway was made short of packets and then cut off for 1.5 to 5 s, in 20 ways, each with and without the keeping.
The same jobs were lost either way, and it was back within 0.4 s of the healing. `keeping_silent_links_delays_no_error_and_costs_no_lease` holds one case. Two things showed that are older than this fix:

- **Errors took up to 5.2 s while its queue still overflowed,** and up to 5.5 s without the keeping. With 300 clients on 2,000 packets a second, it had dropped 44,000 in the 3 s before the cut.
  Where the queue had emptied they took under 1.8 s. [No fix held](p1-what-did-not-help.md#late-errors-in-an-overflow); it is `known_issue_errors_are_late_while_a_gateways_queue_overflows`.
- Cuts of 5 s, and some of 3.3 s, cost the worker its job. A lease is stretched only for half a lease after the last news of congestion, and this file had said 16 s. It and the guarantees are corrected.

**Closing HTTP connections.** It is only a header on an answer. `an_overflow_closes_an_http_connection_after_a_whole_answer_and_takes_no_further_call` begins an overflow in the middle of a request, with another behind it:
the first is answered in full, and the second is never taken. It fails without the header.
By reading, slow handshakes cannot start an overflow, since the links must show the same queue. A stranger who really fills the network can, as before, and operators' dials are then no longer spared.

**Only read:** entries are spaced by less than the 100 ms for which they may gather, full ones and rosters are not held, and heartbeats do not depend on them.
A delayed acknowledgement holds back no message, and a connection is given up only after 2 s without one. It can make the resending of a lost packet later, which was not measured.

## Three seeds that were named beforehand

Release builds of e1b217b, three runs side by side on ten cores each. No check of safety failed, and no healthy worker lost a job.

| gateways | seed | exit code | longest gap, s | searches over 5 s | longest search, s | checks that failed |
| --- | --- | --- | --: | --- | --: | --- |
| five | 3811 | 0 | 0.12 | 0 of 6,722 | 3.21 | none |
| five | 3812 | 0 | 0.33 | 0 of 6,796 | 3.82 | none |
| five | 3813 | 0 | 0.10 | 0 of 6,439 | 4.56 | none |
| embedded | 3811 | 2 | 1.67 | 343 of 9,544 | 10.23 | most calls over 1 s; not every fault was as planned |
| embedded | 3812 | 2 | 0.60 | 202 of 7,713 | 7.50 | the same |
| embedded | 3813 | 2 | 1.50 | 881 of 10,186 | 13.66 | the same, and streams slow to leave a minority |

So it is fixed for five gateways, and open for embedded ones.
