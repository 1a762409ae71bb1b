# On a limited queue, a last attempt or a suspect never started

Found by a model testing the state machine, in 0.2.0, on real processes.

## How it showed

A queue had a backlog and a limit. A job of the highest priority failed once, and in 45 s its last attempt did not start, while 224 lesser jobs did. A suspect still waited after 75 s.

## Cause

Each start that the limit allowed went to the first pool that could use one, which spent it on a job that suited its own workers. And a drain lasted only while the suspect's queue was not held back.

## Fix

From cluster version 6 (`crates/state/src/placement/limited.rs`), a limited queue's job is chosen first, and then the least busy fit worker of any pool. That also spreads its jobs over the pools.
A drain goes on between starts that are a second apart or less. Under any other limit the suspect keeps the last start, so that the queue is not held back.

Looking for the same mistake found two more forms. If the only fit worker has a backlog from another queue, its slots come free only while this queue is held back, so one is now kept. If it polls without waiting, it has a slot only for a moment, so the start is kept.

Two other ways were weighed, and not built. A reservation in the state, of a job, a worker and a deadline, would have had to follow every cancellation, loss and change of limits; these rules read only what the state had already.
Draining for as long as the queue is held back could idle a worker for hours.

## Cost

A queue that runs one job at a time, or starts under one a second, waits while a worker is drained for its suspect. Each start of a limited queue looks at up to 32 other pools.

## Tests

`a_last_attempt_starts` and `a_suspect_starts_alone` try random fleets with the limits left in place. Both failed before the fix, and the first did so through [the audit](../decisions/auditing-the-state.md) in four runs of eight. On real processes: `regressions/run last_attempt_starves_on_a_limited_queue`.
