# An outdated shard could commit the wrong payload from its queue

**Found by** the simulator, and kept as a limit in [shard receipts](../decisions/shard-receipts.md). A model reviewing the known issues judged that it could be narrowed.

**What happens.** The cluster goes back in time. A shard on 0.1.0's SDK claims with its saved position, and only then takes deliveries that the lost history left in its queue. It repeats those votes for other transactions.

**Cause.** Its claim equals a sound shard's, so we had thought that nothing could tell them apart. That holds for one claim, but not for a conversation.

| option | |
| --- | --- |
| refuse every shard without receipts, unless allowed | closes everything, but stops sound shards of 0.1.0, and any that was written from the protocol, where receipts are optional. Whoever allowed them would have no protection |
| refuse them after the cluster has gone back | the cluster cannot tell that from an election |
| challenge twice | a claim does not say which message prompted it, and the queue may hold older prompts |
| **refuse its claim until it repeats a number that only this epoch has sent** | chosen |

**Fix.** From cluster version 6, such a shard's first claim of an epoch is told `expired`, and its next `held`, with a number made from the time at which the epoch opened. Old libraries repeat that as `replace`.
They read in order, so that claim's position covers the whole queue, and the existing check quarantines the shard. A sound one keeps its session. Reports count for nothing while a challenge stands.

**Cost.** Two more rounds of the log for those shards after each election.

**What was left** was work that no position shows. Only the first option closes it, and it was taken after 0.3.0: a replica refuses a claim without receipts before it reaches the log.
That needs no cluster version, and holds from the first upgraded replica. The state's challenge and nonce stay only to replay stored logs. The test is `a_shard_without_receipts_is_refused_and_displaces_nobody`.

**Tests.** `an_outdated_shard_that_takes_a_lost_delivery_after_it_has_claimed_is_quarantined` replaces the marked test of the state. The race was not staged on real processes.
