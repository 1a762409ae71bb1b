# A retry waited for a dead HTTP worker

Found by a model testing the state machine.

## How it showed

A worker died with a job whose lease was an hour. Another job then failed on the only live worker, and its last attempt still waited 30 s later, beside that idle worker.

## Cause

A last attempt waits for a worker that has not failed it, and a poller counted as having left only if it held no job.

## Fix

From cluster version 6, a poller's silence is timed from its last call, whatever it holds. It keeps its jobs, and any call brings it back. The raise starts the timers of those that are busy then.

A busy one is allowed 15 s, and not the cluster's lease of 4 s. The guide's own worker sends a heartbeat every 5 s, so it would have counted as gone between any two, and last attempts would have gone to a broken worker.

## Cost

A sound worker whose heartbeats are over 15 s apart is not waited for.

## Test

`a_last_attempt_waits_for_a_busy_worker_only_while_that_makes_calls`, in `crates/state/src/tests/takes/offers.rs`.
