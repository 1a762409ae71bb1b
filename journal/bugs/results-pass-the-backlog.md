# Results that waited for transactions took memory past `--backlog-mib`

## How it showed

Workers reported results of 64 KiB for attempts that undecided transactions would complete. Each had been admitted in about 6 KiB.

## Cause

Such a result is kept in case the transaction aborts, and a report cannot be refused. To set 64 KiB aside for each would not leave room for the peak.

## Fix

If the backlog is full and the result is over 512 bytes, it is not kept, and the attempt's timeout stops. Its worker holds it anyway, until the attempt is settled. If the transaction aborts, that worker's stream is ended,
so that it claims and reports again, and the timeout starts afresh. The first fix aborted the transaction as `stale_attempt`, although that had been saved before the report.

## Test

`results_that_wait_for_transactions_stay_within_the_backlog`, in `crates/core/src/state/tests/admission.rs`, failed before the first fix, and `a_result_that_has_no_room_to_wait_is_asked_for_again_if_its_transaction_aborts`, once a known issue, before the second.
That, and `a_worker_whose_endings_are_needed_again_loses_its_stream`, also fail if the worker is not asked again.

## Cost

While the backlog is full, such an abort costs the worker its stream. If it dies or the job is cancelled first, the attempt ends as if it had not reported.

## Attack

A real worker held 40 at-most-once jobs with results of 60 kB, against a backlog of 1 MiB, while their transactions timed out one by one. Every job succeeded once, with its result: also when the leader or every replica
was killed meanwhile, or the worker was told to stop. So did 120 jobs, some of whose transactions were refused, which cost the worker its stream 5 and 8 times, with and without a gateway. Only the Rust SDK was run.
