# X3: after a restore, a delayed job starts late by the backup's age

*Partly superseded:* see [what a restore does now](../decisions/closed-after-a-restore.md).

It was thought beyond repair while a job must never start early.

## How it showed

A job has a delay of 15 s. Its backup is restored 8 s later, with `--rerun-jobs`. The job starts 8 s late.

## Cause

Delays run on the log's own time, which leaders advance by their monotonic clocks. No replica runs between a backup and its restore, so nothing counts that time.

## Why it cannot be fixed

The only evidence of a backup's age is two wall clocks: the old cluster's in the file, and the restoring machine's. Take two histories.

1. The clocks are right, and the backup is an hour old.
2. The old cluster's clocks were an hour slow, and the backup is a second old.

The file and the restoring machine's clock are the same in both, so the restore does the same in both. If it counts the hour, a job starts an hour early in the second.
If it does not, a job starts an hour late in the first. The guarantees say that a job never starts early, and that a wrong clock costs only time, so it must be late.

Counting the age was tried: 20 of 10,000 restoring seeds of the simulator then failed. An operator who knows the true age could be allowed to give it. That would move the risk, and is not built.

## Test

`regressions/cases/delayed_job_is_late_after_a_restore.py`, which is expected to fail.

**A second look.** It is a proof. The medians of three clocks would make the second history rare, but a job would then start early because clocks were wrong, which the guarantees forbid. Only the 12 s that `restore` waits are known by a monotonic clock, and counting those would leave the backup's age.
