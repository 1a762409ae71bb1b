# A transaction in doubt does not hold the concurrency key of the job that it completes

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run doubt_gives_up_its_concurrency_key` shows it.

## How it shows

Jobs `first` and `second` share a concurrency key. A transaction on two shards completes `first`, and a backup is taken before its second vote. It then commits, with one shard down.
After a restore with `--rerun-jobs`, a worker gets `second` at once, before either shard has been started. The doubt is later settled as a commit. `first` stays `lost`, although its transaction is then `committed` and `applied`, so a retry of the lost jobs would do its work again.

## The promise

[Order by key](../../docs/guides/jobs.md#order-by-key): if a transaction completes a job, the key is held until every shard has applied that.

## Cause

`lose_open_jobs` (`crates/state/src/jobs.rs:242`) loses a pinned attempt's job like any other, which leaves its key. Only an ordinary commit calls `pass_key_to` (`crates/state/src/jobs/attempts.rs:265`).
Neither `doubt_open_transactions` nor `apply_verdict` (`crates/state/src/transactions/doubts.rs`) looks at what a transaction completes.

## Control

With a backup from just after the decision, `second` waits until both shards have applied the transaction.

## Fix

The job now [waits for the verdict](a-settled-commit-leaves-its-job-lost.md), with its key.
