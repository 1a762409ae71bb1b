# Spreading shards, workers and clients over the replicas

## The problem

A stream stayed where it first connected, or where a failover had sent it. In `tenfold-failover` the replicas began with 50, 1,250, 750, 550 and no participants, and a replica that came back got none.
Serving every participant and call [costs an applier about as much again](lean-applier.md) as applying does, and each transaction with a shard on the fullest replica waits for it.

An earlier trial moved one random stream every 700 ms, from the replica whose applier had most processor time. It helped, but never stopped moving them.

## The design

Gateways measure the *load* of each stream. Replicas compare gateways (`crates/core/src/replica/spreading.rs`), and tell the fullest what share to pass to the emptiest. It chooses the streams (`crates/gateway/src/spreading.rs`), and sends each an ordinary `GoAway`.
So 0.3.0's SDKs take part. Its gateways and replicas report no load, and are left out.

| question | chosen | rejected, and why (reasoned, unless it says otherwise) |
| --- | --- | --- |
| what is load | the replies that a gateway relays, weighed by their bytes up to 4 KiB. They are what an applier builds | the applier's processor time: it varies with the host by more than the participants' part, cannot be divided among streams, and does not exist in the simulator. Counts of streams: one may carry 50 shards |
| who moves | shards and workers first, and then clients | participants only: answers are nearly half of the cost, and a failover piles clients up too |
| the leader's share | none | a fifth. The successor is the replica with the fewest streams, so uneven replicas had made most failovers easy by luck. Even ones would have had a fifth of all streams wait for their keepalive timeout whenever a leader is paused |
| when the leader keeps its streams | while a follower is missing or behind, or it has only one in its zone | always emptying it: three followers would have a third each just when capacity is short, and the streams would move again when the fourth returned |
| standalone gateways | the same rule among themselves | weighing their homes: a gateway costs far more than an applier's part, so gateways must be even first. With more gateways than followers, homes may still differ by one gateway |
| zones | only within one, each with its own mean | |
| light loads | nothing moves below about 70,000 operations a second | always: a move costs a claim through the log, and gains nothing while appliers are mostly idle |

A lone caller pays two additions for each reply. An idle cluster has a few more bytes in pings and heartbeats.

## What failed

**The first version chased noise.** It acted on each quarter of a second's load. On a machine that was starved of cores, at 120,000 a second, it began at least 45 rounds of moves in 44 s. It broke no promise.
A replica that stalls sends no replies, so it looks empty, and was sent more. Refusals counted as load too.

Now a surplus must last 0.7 s, a replica that is 100 ms behind gets nothing, and refusals do not count. Two later runs that were overloaded as badly had about ten moves and three rounds.
The price is that a replica which is behind *and* empty stays empty, and so the leader keeps its streams.

**Streams that cannot reach the emptiest replica land on the others, for ever.** A budget of ten rounds, and one more every 10 s, still allowed 17 moves of 15 streams in the fourth 10 s of a simulated run. A second round to the same place now costs four.
Streams that can go nowhere keep dialling, as they do when they are steered to a zone, so a gateway stops once eight have stayed.

**A replica or gateway that was found slow** sends its streams away, and then looks quick and empty. It gets none for 30 s.

**The older rule still applies.** A gateway that sheds calls passes clients to the one with the fewest streams, which is now usually the leader's. They leave it again once it is not shedding, within the budget of rounds. The two were not tried together.

## What was checked

The simulator's loads are far below the threshold, so its stories multiply them (`crates/sim/tests/scenarios/spreading.rs`).
With the same factor, 216 random seeds of nine families broke no promise, and sent streams away 8,799 times for all reasons. The referee checks leases and attempts.

By the figures in [the other entry](lean-applier.md), a follower with a quarter of the load, in place of half, spends about a fifth less time applying. That is computed.

Two real clusters carried 130,000 a second on the busy machine, and broke no promise. Neither was compared with a build that does not spread.

- In one, the followers had 29 streams each after about 7 s, and the leader 12, some of them idle. It had passed on about 30 in four rounds.
- In the other, the leader was paused after 8 s, and the p99 of the next 5 s was 98 ms. The seconds in which 20 streams later moved had a p99 of 30 and 33 ms, like their neighbours.

**Open: the second leader was not emptied in time.** The whole run had only two rounds, and 11 streams reconnected at the pause. The cause was not found.
The guess is that a follower had been found slow, or was 100 ms behind now and then, either of which makes the leader keep its streams. If so, the leader should be emptied once most followers can take them.
