# A settled commit from after the backup left its job to run again

**Found by** a review, and reproduced by a tester. A transaction that began after the backup completed a job, and one shard still held its part. It was settled as committed. With the standby runbook's `--rerun-jobs`, the job then ran again, and both shards applied the parts twice. Without it the job was `lost`, and a retry did the same.

**Cause.** The restored cluster knew such a transaction only by what a shard listed, and that did not name the job. [The earlier fix](a-settled-commit-leaves-its-job-lost.md) covered only a transaction that is in the backup.

## Fix

From cluster version 8, a prepare's context names the job, by the key that its handler is given, so that retries count too. The list can come at any time, when the job may be waiting, on the shelf, running or finished. So the job is not sought. It is stopped at the three places where it could take effect again (`jobs/verdicts.rs`):

| | while in doubt | after a commit |
| --- | --- | --- |
| its start | put off for 5 s | it succeeds, with no result |
| a transaction that completes it | `shard_unavailable` | aborted as stale, and the job succeeds |
| a person's retry | refused | refused |

Before its shard has reported, nothing names the job. So after `--rerun-jobs`, no job of the backup can be completed by a transaction while any known shard is silent.

| option for that time | |
| --- | --- |
| Start no job until every shard has reported | One dead shard of 600 stops every job, new ones too, in the middle of a disaster |
| Hold only the backup's jobs | There may be millions, on the shelf, and each would need releasing |
| **Refuse only their completions** | built. `--rerun-jobs` already allows a handler's other effects to repeat, and the SDKs wait out `shard_unavailable` |

**A bug in this fix.** A tester found that putting off a job with a concurrency key, which had never started, left the key's counts wrong: a commit then stopped every replica, and an abort blocked the key for good. What a job is to its key is inferred from its phase and its attempts. Such a job is now given one free attempt, which the lost cluster did make. The tests had no job with a key, and now have. The simulator's referee also had to learn that a job can succeed with no result, which it allows only after such a verdict.

**Another, which is open.** The refused attempt goes on running, and its SDK sends the completion again without end. So a backlog of the backup's jobs keeps every slot, and one silent shard stops new jobs after all, as a second tester showed. The fix stays, since a second effect is worse.

We tried to snooze the attempt with the refusal ([the patch](../unmerged/snooze-a-job-that-waits-for-a-shard.patch)). A review found four faults in it: an at-most-once job ran again; the SDK's resend was aborted as stale, which spent the caller's key; another worker's token could snooze the attempt; and the handler ran on beside its next attempt. The next thing to try is to keep the backup's jobs from starting, in a queue that has had such a refusal.

**Tests:** the last ones in `crates/state/src/tests/origins.rs`. The tester's script passes.

## What is left

- A completion that every shard had applied leaves no doubt, so `--rerun-jobs` repeats it, as its documents say. That needs shards which remember recent outcomes.
- A completion by branches has no prepare, and so no context.
- A shard that joined after the backup is not waited for, nor is any for a retry by hand. The retry should be refused while a shard is silent.
- The next job of its concurrency key can start before the shards have applied the settled commit.
- A lying shard can now hold a job back, until its doubt is aborted.
