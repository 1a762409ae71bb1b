# Leads in the SDKs and the command line

Models that tested 0.2.0 suspected these by reading. Each was then tried once on 0.2.0, with one replica, on four cores of a busy machine.

| lead | result |
| --- | --- |
| `@-` twice, with `--raw` | confirmed, and [fixed](../bugs/standard-input-named-twice.md) |
| an outage of over 1.5 s costs a worker's program its attempt | confirmed: an at-most-once job failed. [Fixed](../bugs/a-local-fault-failed-jobs-for-good.md) for `--completes`. A program's other commands keep `--retry-for` |
| a Go shard answers a burst only when it has prepared all of it | confirmed: with a `Prepare` of 20 ms and a vote timeout of 3 s, 200 of 200 aborted as `timed_out`. The answers are true, and nothing is lost. Not fixed |
| a Go shard first writes a key of over 32 KiB in `Commit` | confirmed: it stops at each start with "key too large". The commit reads as unapplied, and was applied once the program had been mended |
| `get_jobs(wait="finished")` has no window | confirmed: of 100,000 waiting jobs, 74,863 read as `outcome_unknown`, 24,999 as `overloaded`, and 138 as waiting. None had a wrong state. Not fixed |
| Python's `enqueue_many` keeps the keys that it made if `on_result` raises | confirmed: the caller got only its own exception, and all 100 jobs were saved. A program that tries again needs keys of its own, as the guide says |

Not tried: a bulk call that is refused after a step has changed jobs, disk faults under a Go shard, and standalone gateways.
