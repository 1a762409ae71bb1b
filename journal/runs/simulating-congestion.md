# What the simulator found once its tests were restored

The simulator's clients now follow the rules of congestion, and four eased tests [are as strict as they were](../reviews/changed-tests-gateways-simulator.md#since-congestion-control).
Crowds had been cut because each step looked at every party. Parties are now kept in order of when they are due, so 25,000 idle ones cost a step nothing.

## Fixed

Each test here was seen to fail before its fix.

| problem | how we knew | fix | test |
| --- | --- | --- | --- |
| **A backoff of 4 s in an outage broke the 5 s.** A shard on a minority's replica was still there long after a majority served. | 5 of 1,685 seeds missed the 5 s with a participant on a gateway that could not serve. | The backoff stops at twice what the gateway asks. | `those_who_wait_at_a_minority…` |
| **A shard that arrived at a crowded, unavailable gateway waited among its 5,000 streams,** for up to 3 s. | Item 3 of the review. | A newcomer is spread by the number of newcomers. A flag in `Hello` would be exact, but changes three SDKs. | `…a_shard_that_arrives_later` |
| **A draining gateway sent its shards away in order of arrival,** so up to 1 s late. | Item 6: the lagging replica closed first. | Shards go first, then workers. | `…own_gateway_waiting` |
| **A new list of addresses went to every stream at once.** | In seed 2000000098, a gateway with 1,800 streams lost each new home after exactly 1 s. We take the list for the cause: 1,500 of them dropped 3,665 packets in the scenario. | Ten streams are told at each tick. | `telling_a_crowd_of_new_addresses…` |
| **Idle clients kept a full network full.** Their backoff stayed at 2 s however many attempts timed out. | In seed 2000000154, they made 1,100 attempts a second for 5 s, which took nearly all of the gateway's 4,000 packets. | After a timeout, an idle connection's limit is 8 s, doubling to 32 s. A call ends that at once. | the planner's `an_idle_client_whose_attempts_time_out…` |

Seed 1002200332 passes, but it tells another story by now, so that proves nothing. Its cause was a shard's long waits between attempts, which is the first row.

## Congestion control

In `gateways_that_are_short_of_packets…`, 600 clients need twice the packets that three gateways have left. Each of the 30,000 reads that are sent from 5 to 10 s after the cut is served,
in 0.5 s on average and 1.3 s at worst. Without congestion control it fails, and that is now one of the planted bugs.

The first draft also demanded that nobody moves after 5 s, which nothing promises. **That failed, and is left out:** 1 to 8 streams still move, the last of a storm of about 950 moves.
The spacing takes 0.8 s to reach its longest, and by then the queue has overflowed and clients are connecting elsewhere.

## Still failing

| fresh seeds | ran | failed |
| --- | --- | --- |
| plain | 6,310 | 0 |
| changing the group | 4,442 | 0 |
| restoring | 6,498 | 0 |
| congested | 3,090 | **6** |

**Open transactions can miss their 5 s at crowded gateways that are short of packets.** The six were 2006000365, 2006000450, 2006000860, 2006001996, 2006002808 and 2006003043, as they then were.
Five have 1,500 idle clients for each gateway. We did not trace them. In the like failures that we did trace, a storm of connections had the links' packets dropped, so each home timed out in turn.
Spacing does not help there, since the load is greetings. The simulated TCP sends again every 200 ms without backing off, which may overstate this.

We gave every seed 1,500 idle clients and 4,000 packets a second, to compare remedies. The samples are small, and none is a cure:

| | seeds that failed |
| --- | --- |
| neither | 8 of 177 |
| a congested gateway spreads `Welcome` and `Unavailable` to idle streams over its spacing | 9 of 282 |
| an idle client's backoff doubles with every attempt, from 2 s to 16 s | 6 of 258 |
| both | 4 of 280 |
| **kept:** it is 8 to 32 s, but only after a timeout, so a refusal costs no time | 5 of 400 |

**By reading, and not tested:** a gateway with 290 streams or more asks for a spread of 3 s, so after a long outage its clients wait up to 6 s before each attempt.
