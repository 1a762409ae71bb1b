# A limited token completed another queue's job

Found by a review, and then by a tester on real processes.

## How it showed

A job went to the shelf after its worker fell silent. Another team's token kept sending completions for it, and one committed as the page came back.

## Cause

The check before the log passed any job that it could not find in memory.

## Fix

From cluster version 8 the attempt's row names its queue. For an older attempt the check goes by its take's queue, or by all of its worker's queues.

## Test

`only_a_token_for_its_queue_may_complete_such_a_job` in `crates/state/src/tests/takes/silent.rs`, which fails without the fix.

## Cost

None.
