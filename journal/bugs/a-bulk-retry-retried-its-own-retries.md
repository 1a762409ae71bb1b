# A bulk retry retried its own retries

Found by three models, testing the HTTP interface, the clients and the upgrade.

## How it showed

At-most-once jobs ran as `KEY.retry` and again as `KEY.retry.retry`: with a repeated page, with two bulk retries at once, and with just one after the upgrade from 0.1.0.

## Cause

When `KEY.retry` was taken, the bulk change followed the chain as a retry by hand does, and retried its last job without regard to the cut-off.

## Fix

A bulk retry never follows a chain. A job that has a retry is only taken off its list, and is not counted. If that retry had failed by the cut-off, it is on the list itself.
Storing the bulk's id in each retry, as was suggested, would not have covered two different bulk changes, and is not needed.

A retry by hand had a like fault, found by reading. A call that was answered as a duplicate of somebody else's open retry left no trace, so a late copy retried that job once it had failed.
Its copies now [agree](copies-of-a-bulk-call-drew-their-own-cut-offs.md) on the entry at which the call began, and retry only what was over by then.

## Cost

A retry by hand that meets somebody else's takes one more commit, and one small record for good.

## Tests

`overlapping_bulk_retries_run_each_job_once_more` and `a_late_copy_of_a_retry_that_was_answered_as_a_duplicate_starts_nothing`, in `crates/cli/tests/e2e/bulk/copies.rs`.
`test_a_bulk_retry_runs_each_unfinished_chain_once`, in `fixtures/test_old_retries.py`, needs no race.
