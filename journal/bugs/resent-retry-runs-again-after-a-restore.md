# After a restore, a resent retry ran its job again

A model testing the operator's tools saw this once with a bulk retry. `regressions/run resent_retry_runs_again_after_a_restore` shows it, for a single retry and a bulk cancellation too.

## Cause

The copies of a request are known by a record under its `Idempotency-Key`. A restore loses that record, and the key, unlike a job's, was never held to the restore's time.

## Fix

Before a retry is made, or a bulk change begins, the replica refuses a key that is dated before the cut-off. An SDK's call that names this lineage is spared, whatever its clock says, by a header that its gateway adds. It is outside the log's rules, so it holds at cluster version 5 too.

A closed cluster has no cut-off, and that is when an operator must cancel jobs again, so it goes by the earliest that there can be. The first draft used the span for which schedules' ticks are lost, which allows for clocks that are 2 s fast, and not 10 s.
Keys with no time cannot be refused while closed, since the command, the console and gateways make such keys, in 0.2.0 too.
Changes to queues and schedules are left alone, since making them again is what the runbook asks.

## Cost, and what remains

A new request under a caller's own timed key is refused in a restored cluster's first 12 s. So is an SDK's, through a gateway of 0.2.0. A key with no time still runs again, as a job's does.
