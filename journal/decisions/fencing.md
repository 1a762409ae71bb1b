# Fencing

**The problem.** A leader is stopped for 8 s, is replaced, and wakes with thousands of decisions in its socket buffers. Nothing that it checks
before sending can help, since it can be stopped again between the check and the send. The receiver has to do the refusing.

**What we weighed.**

| option | why not, or why |
| --- | --- |
| A leader lease, checked by the sender | Fails in exactly the case above. |
| An epoch, checked by the receiver | Needed, but not enough. A shard that has not yet heard of the new leader accepts the old one's word, which may contradict it. |
| An epoch, and only committed work is ever sent | Now an old leader can only repeat the truth. Still not enough: every replica is a front, and a lagging one repeats old messages *within* an epoch. |
| All of that, and deliveries numbered from the log | Chosen. |

The epoch is the Raft term, and a replica stamps messages with the newest term whose opening entry it has *applied*. A term that it has only
heard of might never get a leader, and a shard that had fenced itself at that term would refuse the real one.

**One number instead of tombstones.** The plan had a record for each applied decision, a tombstone for each abort that overtakes its prepare,
and a floor below which both may be dropped. With a dense sequence, the ledger's position does all three jobs. A decision cannot overtake its
prepare, because that would be a gap. A late prepare is at or below the position, so it is not run. A part costs one write and one delete,
and nothing needs cleaning. The floor is still sent, for shards that will want to work out of order.

The first version kept the sequence dense by sending the prepare even after its transaction had aborted. A review showed what that costs: a payload
that crashes a shard's `prepare` is then delivered at every restart for ever. Such a prepare is now replaced by a `Skip` with the same number.

**Sessions.** Every attachment goes through the log, not only the first. It costs a commit on each reconnect, and it means that the new front has
applied everything that any earlier front can have sent. Taking over a name is a compare-and-swap on the previous session. Without that, a dead
process's claim, waking up in a paused front's buffer, would evict its successor and then be quarantined for its old position.

**Old streams stay open.** If the SDK closed a stream as soon as it gave up on it, a stale leader's messages would die in a closed socket, and the fence
would never be exercised. It keeps reading its last stream for 30 s, so the fence is what rejects them, and counts them.

**Evidence.** The simulator catches a missing fence at seed 1, and one that is forgotten on restart at seed 22. For the second, one fault repeats
old messages to a shard *before* its session opens, since opening the session raises the fence again.
