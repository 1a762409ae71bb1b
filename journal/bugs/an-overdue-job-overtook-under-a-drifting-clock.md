# An overdue job overtook others under a drifting clock

Known from a review, and shown on real processes by a model testing keys and clocks.

## How it showed

The leader's clock ran 3% slow while a delayed job was held for a paused shard for 26 s. It then took its concurrency key before a job whose `run_at` was earlier.

## Cause

Each millisecond or two that the wall clock loses counts as a step. Only 256 were kept, and a time before the oldest was dated at zero.

## Fix

From version 6 on, 4,096 are kept, and the oldest is never dropped. To make room, the two neighbours that differ least for their age are merged, so a date only blurs, and only after that many steps.
My first try let the oldest step be merged too. With no neighbour before it to show its blur, it swallowed every later one, which the test's 6,000 steps caught.
Keeping just the steps that some timer needs was suggested. The timers on the shelf are not in memory, and that set has no bound.

## Cost

Up to 96 KiB more in memory, and a pass over the steps for each new one once they are full.

## Test

`a_job_that_is_held_while_the_clock_drifts_stays_between_the_run_ats_around_it`, in `crates/state/src/tests/due_order.rs`.
