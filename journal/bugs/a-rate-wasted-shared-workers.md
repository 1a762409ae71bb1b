# A rate idled the workers that its queue shared, or was far from reached

Found by a model testing the state machine, in 0.2.0, on real processes.

## How it showed

Eight workers with one slot served a queue that may start one job a minute, and seven of them did no other work. Beside slow jobs, a queue that was limited to ten starts a second got two.

## Cause

Every pool kept its own last slot for a queue that waited for its rate, and did so only if that queue ran nothing. That is too many slots where there are many pools, and too few where jobs overlap.

## Fix

From cluster version 6, slots are kept for the queue, across all its pools (`crates/state/src/placement/kept_slots.rs`). Their number is its rate times its jobs' mean duration, with a quarter more, and never more than its turn would give it (`crates/state/src/queues/paces.rs`).

A fixed horizon needs no state, but fails both ways on paper. Keeping a second's starts idles ten slots for jobs that take a millisecond, and gives jobs of five seconds a fifth of their rate.
Keeping a slot only shortly before the start would let slow jobs take every slot from a queue that starts one job a minute.

## Cost

A quarter more slots than the queue uses stand idle, and more until its first few jobs have ended.

## Tests

`one_slot_in_all_is_kept_for_queues_whose_next_starts_are_far_off`, in which the audit found seven idle slots, and `a_queue_beside_slow_jobs_reaches_its_rate_and_keeps_few_more_slots_than_that_takes`, which got 10 starts for 100. On real processes: `regressions/run rate_limit_idles_other_queues_workers`.
