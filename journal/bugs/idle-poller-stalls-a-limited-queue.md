# A last attempt that waits for an HTTP worker stops a limited queue for every worker

Found by a model testing the fixes to the state machine.

## How it shows

A queue has `max_running` 1,000, and 500 jobs with two attempts. A worker with eight slots fails a tenth of them, and another polls over HTTP every 2 s. The first is given about 70 jobs in 12 s, and is idle beside 430 that are ready. The case is `idle_poller_stalls_a_limited_queue`.

## The promise

[Jobs](../../docs/guides/queues.md#pausing-and-limiting-a-queue) says that *one slot* is kept for a limited queue's last attempt.

## Cause

`find_match_in_any_pool` (`crates/state/src/placement/limited.rs:45`) gives up on the queue when a last attempt `awaits_a_take`. It does not ask `can_spare_a_start`, as it does for a suspect. `has_start_for_any_job` in `audit/progress.rs` excuses the same state, so the audit cannot see it. Both came with 27ab4541.

## Control

With no limit, the worker is given 450 jobs in about a second. So it is with the limit, on a build from before that commit.

## Fix

Only the queue's last start is kept, as for a suspect, and the audit excuses no more than that.
By itself that would starve the last attempt again under a rate, since other workers have each start at once, and a take that does not wait never meets one. So a take that could have a last attempt now waits for the next start.

**Cost.** Such a take may be answered up to 1 s after its `wait_ms`.

**Tests.** The case, `a_last_attempt_that_waits_for_a_take_keeps_only_one_place_under_max_running`, and the test after it.
