# The gateway and the request handler under simulated faults

A review by somebody who wrote neither. The simulator now runs the real gateway and the SDK's real planner ([how](../../docs/internals/simulator.md)).

After the last fix, 34,000 fresh seeds ran, of all four kinds. Two failed: the shard's old disk in the last table, and the first of those that are left.
The seeds in CI now take 710 s of processor time, against 525 s before, both on a busy machine.

**No safety promise broke.** Nothing refused took effect, and no participant got anything but its home's work. What broke was progress, and the accuracy of errors.
None of it could have been seen before, since the gateway had not yet run under faults.

## Found and mended

Each test was seen to fail before its fix.

| what went wrong | how it showed | the fix | test |
| --- | --- | --- | --- |
| **A gateway went round the replicas for ever.** A new home spent over 100 ms reading a shard's backlog, was left for being late, and the next did the same. | One seed: a change of home every 150 ms for 60 s, with 192 transactions never finishing. | The failover delay doubles with each failover within 2 s of the last, up to 1 s. | `a_gateway_settles_although_each_new_home_stalls…`: 36 moves in 4 s before, at most 8 now |
| **Gateways went back to a follower whose syncs took 43 ms.** Of several pings met at once, the youngest was taken as the delay, and the average hovered round the 10 ms margin. | Averages from 7 to 37 ms; a gateway chose it for balance during a dip. | The oldest ping counts. A slow replica must come within a quarter of the margin to be quick again. | `a_slow_follower_is_left…` |
| **Of two equally slow gateways, neither was drained.** "The slowest" changed between them, which restarted each one's wait. | Both kept their streams for 10 s. | The first by name among the slow is marked, so every replica also marks the same one. | `of_two_slow_gateways…` |
| **An outage was reported as `overloaded`.** Calls queue behind a silent link, and were shed after 500 ms with advice to send less. | `overloaded` 590 ms after the replicas lost power. | Calls shed for a silent home get `no_quorum`. | `an_outage_causes_no_reconnects…` |
| **Streams moved during an outage,** to whichever gateway was last to give its links up. | 1 to 5 streams in 100 after a pause; all 100 when one gateway's links were reset and another's were silent. | A gateway with a silent home welcomes nobody. An embedded one waits 50 ms before it says `Unavailable`. | the same, and `nor_does_an_outage_move…` |
| **Shards waited their turn among idle clients.** `Unavailable` spread their attempts over 1 ms for each stream: 16 s on a full gateway, four leases. | With 2,000 idle streams, a transaction missed its 2 s. | Streams with participants are spread by their own number. | `a_crowded_replica_that_lags…` |

The price of marking by name: a mildly slow gateway can keep a far slower one from being drained. Keeping the last choice instead would let replicas disagree, and drain two.

## Found and left

- **A shard can take over 2.5 s to find a gateway that serves, and open transactions then miss their 5 s.** In seed 1002200332, as it then was, a bare majority needed 2.5 s to elect, and the only shard was still on
  an unavailable replica 2.5 s later. Five of its eight addresses were unavailable, and by then it waited up to 800 ms before each attempt. A lower cap on that wait for participants should mend it, in all three SDKs.
- **A shard on an embedded gateway still waits for a slow replica.** That gateway has one link. If its replica stalls, streams are told after 1.2 s, and if it is only slow, never.
  The old front sent its shards away sooner. Standalone gateways leave in 100 ms.
- **A newcomer to an unavailable gateway gets the wide spread,** even if it is a shard, since a `Hello` does not say. So does a client with a call waiting.
- **A stream whose only address is an unavailable gateway learns of no other.** `Unavailable` lists no addresses.
- **A lag of under 20 ms in applying is invisible** to a gateway, because what it knows of the leader's index is one ping old.
- **A call that a gateway sends twice may be answered with `duplicate`,** although its client sent it once.

## Failures that were the simulator's

| seeds failed because | now |
| --- | --- |
| a dead process reset only half of the connections to it, so HTTP calls waited out their timeouts again and again | only a machine without power is silent |
| time in a packet queue was taken for a message that had been given a long delay, so the run never counted as quiet | long delays are tracked by themselves |
| the first congested seeds offered 440 calls a second to a window that carries 40, and could not clear that in 60 s | their clients offer at most 80 |
| the run ended while a shard was still on an old disk, before the cluster could quarantine it, and that disk's diary was checked | the run waits for that verdict |
| healing did not end a read of old log that a slow disk had stretched past the end of the run. I first suspected Raft's flow control | it ends with the other stalls |
