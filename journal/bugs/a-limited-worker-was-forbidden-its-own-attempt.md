# A worker with a limited token was forbidden its own attempt

Found by a model testing tokens and guards.

## How it showed

A worker took a job at one replica, and sent the transaction that completes it to another. 34 of 3,000 got `forbidden`, which is not worth retrying.

## Cause

The second replica judged the attempt's queue from its own state, which did not have the attempt yet. A fencing token that is yet to be issued may turn out to be any queue's, so it was refused.

## Fix

Before it refuses, the handler sends a barrier through the log, and asks again. Carrying the token's queues in the command would also do, but only from cluster version 6, and would make every such command larger.

The other checks of a token's queues were read. A heartbeat or an ending is judged as it is applied, and a read or a cancellation after its own barrier.

## Cost

A completion that is early, or really is forbidden, takes one more commit.

## Test

`a_replica_that_is_behind_catches_up_before_it_forbids_a_completion`, in `crates/core/src/handler/tests/threads.rs`.
