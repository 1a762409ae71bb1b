# H14: a full queue never drained if its jobs finished by enqueueing another

## How it showed

With eight idle slots, none of 127 jobs succeeded in 635 attempts. Each one's transaction got `overloaded`, though it would have swapped 32 KiB for 0.5 KiB.

## Cause

Admission judged a transaction's jobs without regard to `completes`.

## Fix

A transaction that completes a current attempt is always admitted if it leaves that job's queue no larger. Any other follow-up may use an eighth of the backlog that new work cannot, if its queue has a worker.
Without that condition, a healthy queue could pour the whole backlog into an unserved one.

## Test

`a_job_on_a_full_queue_can_finish_with_follow_ups_but_cannot_flood_an_unserved_one`, in `crates/core/src/state/tests/admission.rs`.

## Cost

None beyond [P11's](p11-stuck-work-refuses-all-work.md). Jobs that multiply without end still fill the backlog.

## Attack

The original script holds. The test fails if admission ignores `completes`.
