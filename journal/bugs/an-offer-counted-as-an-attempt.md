# An offer that nobody claimed counted as an attempt

Found by a model testing the state machine.

## How it showed

A follower was killed while takes waited there. Jobs with a timeout of 2 s then ended as `lost` or `failed`, with "the attempt timed out", and no worker had had them.
With three such takes, a worker that had never had a job was *failing*, and idled for 34 s.

## Cause

An offer was a running attempt with no claims, and only the module for takes knew the difference. So it had a timeout, and went back as the worker's failure to start.

By reading, the leads were real too. It answered `wait=started`, used up a start of `max_per_s`, counted as company for a lost worker, and let the next job of its concurrency key go first.

## Fix

From cluster version 6 an offer is `Phase::Offered`, with a row in `takes/offers.rs`. It keeps the job, the worker's slot, and room under the queue's limits. The claim starts the attempt, with its number, token and timeout, unless the queue has been paused since.

An attempt that was claimed and then handed back unseen, or an offer from before the raise, uses up its number and nothing else.

Drawing the token at the offer would have been less code, but tokens would no longer rise in the order of starts. Taking the rate's slot at the offer, with a refund, would let slow claims start in a bunch.

## Cost

On a queue with a low `max_per_s`, an offer to a dead take holds up the other jobs too, for the cluster's lease.

## Test

`crates/state/src/tests/takes/offers.rs`, above all `offers_that_nobody_claims_cost_neither_the_jobs_nor_the_worker_anything`.
