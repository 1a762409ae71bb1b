# W3: an `at_most_once` job ran twice across a restore

*Partly superseded:* see [what a restore does now](../decisions/closed-after-a-restore.md).

## How it showed

The leader's clock was 65 s fast, and the job had a delay of 64 s. It ran after the backup, was `waiting` after the restore, and ran again.

## Cause

A restore kept a delayed job if the backup's age showed that its delay could not have ended. That age is the difference between two wall clocks.

## Fix

The exception is gone: every open job is `lost`, unless `--rerun-jobs` is given and it allows retries. The [median of the clocks](h8-one-wrong-clock.md) would mend the backup's time, but a slow restoring machine
makes the backup seem younger too, and it has nobody to ask.

## Test

`a_delayed_job_does_not_run_again_because_a_backup_seems_younger_than_it_is`, in `crates/core/src/state/tests/clocks.rs`.

## Cost

A job that is scheduled for next week no longer survives a restore by itself. It is listed as `lost`, with its payload.

## Attack

The original script holds. The test fails if a restore keeps delayed jobs.
