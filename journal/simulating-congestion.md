# What the simulator found once its tests were restored

The simulator's clients now follow the rules of congestion, and four eased tests [are as strict as they were](changed-tests-gateways-simulator.md#since-congestion-control).
Crowds had been cut because each step looked at every party. Parties are now kept in order of when they are due, so 25,000 idle ones cost a step nothing.

## Fixed

Each test here was seen to fail before its fix.

| problem | how we knew | fix | test |
| --- | --- | --- | --- |
| **A backoff of 4 s in an outage broke the 5 s.** A shard on a minority's replica was still there long after a majority served. | 5 of 1,685 seeds missed the 5 s with a participant on a gateway that could not serve. | Only a connection that nobody waits for backs off that far. The others stop at twice what the gateway asks, which is over 4 s anyway from 190 streams on. | `those_who_wait_at_a_minority…` |
| **A shard that arrived at a crowded, unavailable gateway waited among its 5,000 streams,** for up to 3 s. | Item 3 of the review. | A newcomer is spread by the number of newcomers. A flag in `Hello` would be exact, but changes three SDKs. | `…a_shard_that_arrives_later` |
| **A draining gateway sent its shards away in order of arrival,** so up to 1 s late. | Item 6: the lagging replica closed first. | Shards go first, then workers. | `…own_gateway_waiting` |
| **A new list of addresses went to every stream at once.** | In seed 2000000098, a gateway with 1,800 streams lost each new home after exactly 1 s. We take the list for the cause: 1,500 of them dropped 3,665 packets in the scenario. | Ten streams are told at each tick. | `telling_a_crowd_of_new_addresses…` |

Seed 1002200332 passes, but it tells another story by now, so that proves nothing. Its cause was a shard's long waits between attempts, which is the first row.

## Congestion control

In `gateways_that_are_short_of_packets…`, 600 clients need twice the packets that three gateways have left. Each of the 30,000 reads that are sent from 5 to 10 s after the cut is served,
in 0.5 s on average and 1.3 s at worst. Without congestion control it fails, and that is now one of the planted bugs.

The first draft also demanded that nobody moves after 5 s, which nothing promises. **That failed, and is left out:** 1 to 8 streams still move, the last of a storm of about 950 moves.
The spacing takes 0.8 s to reach its longest, and by then the queue has overflowed and clients are connecting elsewhere.

## Still failing

**A storm of connections at a gateway that is short of packets can outlast the 5 s.** Seeds 2000000348, 2000000365 and 2000000706 show it. Each has 1,500 idle clients for each gateway, and 4,000 packets a second.
The links' packets are dropped with the rest, so each home times out in turn. Spacing does not help, since the load is greetings, and not frames.
The simulated TCP sends again every 200 ms without backing off, which overstates this by an amount that we did not measure.

With every seed given that crowd and that limit, neither remedy that we tried was a cure, and we kept neither:

| | seeds that failed |
| --- | --- |
| as it is | 8 of 177 |
| a congested gateway spreads `Welcome` and `Unavailable` to idle streams over its spacing | 9 of 282 |
| an idle client's backoff doubles from 2 s to 16 s | 6 of 258 |
| both | 4 of 280 |

**By reading, and not tested:** a gateway with 290 streams or more asks for a spread of 3 s, so after a long outage its clients wait up to 6 s before each attempt.
