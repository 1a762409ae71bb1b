# Results that waited for transactions took memory past `--backlog-mib`

## How it showed

Workers reported results of 64 KiB for attempts that undecided transactions would complete. Each had been admitted in about 6 KiB.

## Cause

Such a result is kept in case the transaction aborts, and a report cannot be refused. To set 64 KiB aside for each would not leave room for the peak.

## Fix

If the backlog is full and the result is over 512 bytes, the transaction is aborted as `stale_attempt`, unless its votes decide it first. That is what it would have got had the report come first. The job ends with its result.

## Test

`results_that_wait_for_transactions_stay_within_the_backlog`, in `crates/core/src/state/tests/admission.rs`, failed before the fix.

## Cost

While the backlog is full, a handler that returns before its own transaction is decided can have that aborted.
That is a known issue, with a test: `known_issue_a_large_result_aborts_its_completing_transaction_while_the_backlog_is_full`.
