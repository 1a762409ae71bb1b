# Attacks on how attempts end

Cluster version 7 lets workers time their attempts, and lets a silent worker return: see [the decision](../decisions/who-ends-an-attempt.md).
A panic in `apply` stops every replica for good, so this review, by someone who had not written the rule, looked for those first.

## What broke

**A refused heartbeat made an HTTP worker fail its job.** A worker loses its lease with two jobs, which are released uncharged. It returns while the queue is paused or at `max_running`, so its heartbeat is refused.
The manual then tells it to stop, and to call `fail`. But any ending made the attempt stand again, so that `fail` was charged, and a job with one attempt failed for good. It was found by reading the manual beside `take_late_report`.

| option | |
| --- | --- |
| forget the lapse at the refusal | loses a result that was just behind the heartbeat |
| take a failure only if the queue has room | needs no state, but room can come between the two calls |
| **remember the refusal, and then take only a success** | one flag in the lapse |

**Repeating a take restarted its timeout without bound.** A worker that crashes and is started again with the same `request` kept its job for ever. Now only ten repeats restart it, and a later one counts as a heartbeat.
A bound in time was the other choice. It would have timed out an attempt whose answer was lost in a long partition, which is the case that the restart is for.

Each has a test in `tests/takes/late.rs`, which was seen to fail first.

## What held

The walk in `tests/takes/walks.rs` audits the state and restores a twin from its snapshot at each entry. It had one command in an entry, and knew nothing of the shelf.
It now also has shared entries, shelved jobs, paused and paced queues, long leases, withdrawn takes, replaced workers, transactions under another worker's token, stalls, and a restore from a backup. 26,000 cases found no panic, and no leaked key, slot or byte.

One false alarm: with elections in the walk, a key stayed held. Its shard never claims again in a new epoch, so the transaction stayed open. The walk now asserts that first, and stalls without an election.

By reading:

- An at-most-once attempt is never released, so only `not_started` or a withdrawn take can run its job again.
- A later start, and a job's end, forget the lapse, so nothing stands again beside a later attempt.
- A `Revoke` from a lapse cannot reach a worker, whose stream has been cut by then. So none forgets an attempt that stands again.
- `stopped` is an ending that 0.3.0 can decode, and `overran` is turned into it before the raise.

## Left as it is

- A transaction makes a released attempt stand again whatever the queue's limits. If it aborts and the worker is alive, the attempt runs on above `max_running`.
- A token's queues are checked against a completion before the log. If the released job is on the shelf then, and back in memory when the entry is applied, only the worker's name is checked. This was read, and not reproduced.

## The tests that the change touched

| | |
| --- | --- |
| flipped bits | as strict: the first 50 trials remain, and 25 must still do harm |
| the simulator's deadline | leaves out waits for silent workers, each of which the referee of leases bounds |
| the referee of attempts | excused a timed-out take if *any* HTTP worker had another job. It now asks that of the same worker |
| the stories of state, e2e, regressions and promises | follow the new rule. The promises no longer see an HTTP job become `lost`, which the state's tests do |

Both planted bugs are caught.
