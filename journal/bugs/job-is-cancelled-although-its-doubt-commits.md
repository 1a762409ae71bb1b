# After a restore, a job can be cancelled although the transaction that completes it commits

A model testing the operator's tools found this in a65b1ea3, on real processes. It is new with cluster version 6. `regressions/run job_is_cancelled_although_its_doubt_commits` shows it.

## How it shows

A backup has an undecided transaction that completes a job. The lost cluster commits it, and the job succeeds. After the restore, `gavel job cancel KEY` answers `cancelled`, as does `gavel job cancel --queue`.
The doubt is settled as a commit, both shards apply it, and the job is `cancelled` for good.

Nothing warns against that. The job reads as `waiting`, with the reason `shard` and no shard named, where the guarantees say `held`. Its history ends "Waiting for  to apply the transaction that enqueued it". The runbook has cancellations repeated in step 6, which "may come before step 5".

## The promise

[Guarantees](../../docs/guarantees.md#a-restore-says-what-it-has-lost): such a job "succeeds if that commits". [A cancellation](../../docs/guarantees.md#jobs-have-one-recorded-outcome) waits while a transaction that would complete its job is undecided.

## Cause

`hold_for_verdict` (`crates/state/src/jobs/holds.rs:86`) turns the pinned attempt into `Phase::Held`. `cancel` (`crates/state/src/jobs.rs:413`) defers only for a running job's pin, and ends any held job. `end_by_verdict` (`holds.rs:98`) then finds no job. By reading, its concurrency key is freed early too.

## Control

Without the cancellation the job succeeds. Without the restore, the cancellation gets `outcome_unknown`, and the job succeeds.

## Fix

The cancellation is refused with `invalid`, which names `gavel cluster doubts`, and a bulk one skips the job with that reason. The job's history says that it is in doubt.
Deferring the cancellation would have done nothing: the job succeeds if the doubt commits, and is otherwise `lost`, since it may have run. It would also have stopped a bulk cancellation until a person had settled the doubt.

Tests: the case above, and `a_job_that_a_doubt_would_complete_keeps_its_concurrency_key_and_ends_by_the_verdict`.
