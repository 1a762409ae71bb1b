# P11: unserved queues, or dead shards, got healthy ones' work refused

## How it showed

Ten unserved queues, or one whose jobs came in transactions, got a job for an idle, served queue refused. Two dozen dead shards got every transaction refused, for payloads that had been freed.

## Cause

Each could take a share of what was free, which tends to nothing, and the last overshot. Jobs in undecided transactions counted against no queue. A transaction's bytes never fell. Admission did not see what was on its way to the log.

## Fix

Admission is now `state/admission.rs`. A handler asks it first, and the state asks again as it applies the work, under the leader's settings. A quarter of each backlog is out of reach of the shares:
equal parts of it are guaranteed to each shard, and to each queue that has a worker. A transaction's jobs count against their queues from its start, and its bytes fall at its decision.

## Test

`unserved_queues_leave_room_for_one_that_has_a_worker`, `the_jobs_of_undecided_transactions_count_against_their_queue` and `dead_shards_leave_room_for_a_healthy_one`, in `crates/core/src/state/tests/admission.rs`.

## Cost

Every replica repeats the check, a few look-ups for each submission. Unserved queues together get three quarters of the backlog. Once dead shards hold that much, a healthy shard takes only what fits in its guarantee: 218 KiB with 600 shards.

## Attack

Both original scripts hold. The test of unserved queues fails without their guarantee. Read: admission uses only settings from the log, and counts that a snapshot rebuilds.
