# A worker that returned was given its own finished jobs again

Found by a tester, on real processes.

## How it showed

A queue's only worker was suspended with 6,000 jobs. When it returned, 1,904 started again, and their first results were dropped.

## Cause

Reinstating has a budget in each entry, and placement ran later in the same entry.

## Fix

From cluster version 8, no job is placed while some worker's attempts have yet to be reinstated.

## Test

`a_worker_that_returns_with_many_jobs_is_given_none_of_them_again` in `crates/state/src/tests/takes/table.rs`, which also asserts that version 7's rules fail it.

## Cost

All placement waits one entry for each 4,096 attempts that return together.
