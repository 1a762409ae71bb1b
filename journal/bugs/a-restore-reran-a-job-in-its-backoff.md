# A restore ran a finished job again, because the backup had it in a backoff

Found by two testers, on real processes.

## How it showed

An attempt lapsed, its job backed off, and a backup was taken. The worker returned and finished the job. The restored cluster kept it as `waiting`, and ran it again.

## Cause

A backoff was taken as proof that a job had not run. The backup said otherwise, but its lapses were forgotten before jobs were judged.

## Fix

The restore takes any job with a silent attempt to have possibly run, in memory and on the shelf, at every cluster version. One gap is left: a job on a page that the backup has only a stand-in for is judged when that page comes back, by its backoff alone.

## Test

`a_restore_loses_a_job_in_a_backoff_if_its_worker_could_have_returned` in `crates/state/src/tests/takes/silent.rs`, which fails without the fix.

## Cost

Such a job is `lost`, and a person retries it.
