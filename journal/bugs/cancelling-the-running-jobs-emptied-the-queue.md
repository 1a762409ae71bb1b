# Cancelling the running jobs emptied the queue

Found by a model testing the state machine.

## How it showed

`gavel job cancel --state running`, with 200 of 1,000 large jobs running, cancelled all 1,000.

## Cause

The cut-off was the last job *saved*, and each search asked what was running *now*. Every cancellation freed a slot for the next search to find.

## Fix

The page also has the last fencing token, and only attempts up to that count (`crates/server/src/api/bulk/position.rs`).

The mirror of it: a cancellation of waiting jobs took one that was running when it began, and had failed since. Its page now has the cluster's time, and a job whose latest attempt spans that is left.
A row keeps no time for a snooze, nor for the start of an earlier attempt, so those still count as waiting. Taking only jobs that had waited *throughout* would be exact, but would leave behind
every job that backs off and fails again while somebody reads the console's question, and those are just the jobs that they mean.

## Cost

Release 0.2.0 refuses a page with the new field, and this one refuses its pages for running jobs. So among mixed replicas such a cancellation may have to be run again. Pages for waiting jobs get the field only from version 6 on.

## Test

`a_cancellation_leaves_the_jobs_that_joined_its_list_after_it_began`, in `crates/cli/tests/e2e/bulk/copies.rs`.
