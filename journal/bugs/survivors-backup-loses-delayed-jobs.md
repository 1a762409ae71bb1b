# A restore from a survivor's backup loses delayed jobs that are not due

A model testing the operator's tools found this in a65b1ea3, on real processes. It is new since 0.2.0. `regressions/run survivors_backup_loses_delayed_jobs` shows it.

## How it shows

Two replicas of three are killed. A second later, step 1 of [the runbook](../../docs/operating/runbooks/lost-majority.md) takes a backup from the third, which has never been restarted. Every clock is right.

If no client has sent a timed key, `backup` says "no second clock dates it", and the runbook's `restore` makes next week's job `lost`.

In two other runs, the whole cluster was down for 25 s after its only timed key. Nothing warned, and a job that was due in 20 s became `lost`, even with `--trust-backup-time`.

## The promise

[Guarantees](../../docs/guarantees.md#a-restore-says-what-it-has-lost): a delayed job that is due after the restore's time goes on waiting. [Limits](../../docs/reference/limits.md#clocks) excepts only a replica "that has been restarted without a majority".

## Cause

`time_by_log` (`crates/core/src/replica/health.rs:118`) takes `fresh_at` to mean that this process has been level with a leader. But `close` (line 206) clears that as soon as the replica starts to refuse requests. So `crates/server/src/api/backup.rs:83` drops the caller's clock for every survivor.

`second_clock` (`crates/server/src/restore/chain.rs:75`) then falls back on the clients' timed keys. There may be none, and their time stands still in an outage. `Restore::run` (`crates/server/src/restore.rs`) heeds `--trust-backup-time` only if there are none.

## Control

A backup from the same replica, taken just before the loss, keeps the job. So does a survivor's backup under 0.2.0, or after a timed key.

## Fix

The replica keeps the cluster's time as of the last entry that left it level with a leader, through any outage, and carries that forward. A mere flag would have been wrong for one that later applies old entries and is cut off before it is level again.

## Test

The same case.
