# In a closed cluster, a new job overtakes an overdue one with its concurrency key

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run new_job_overtakes_a_held_job` shows it.

## How it shows

A backup has a job with a concurrency key and a delay of 8 s. The restore keeps it, and it falls due while the cluster is closed. A second later, `gavel job submit` saves a job with the same concurrency key, under a key of its own making.
The later job runs at once, and the earlier one after `reopen`. A `run_at` does the same. No fault is needed beyond the restore.

## The promise

[Order by key](../../docs/guides/jobs.md#order-by-key): a job with a delay or a `run_at` stands where it would if it had been saved at that time, and a job may start once those ahead of it have. No page makes an exception for a closed cluster.

## Cause

`first_in_line` (`crates/state/src/jobs/line.rs:174`) leaves out the strand of restored jobs while the cluster is closed. It could not compare them anyway: `place_in` gives every held job in memory the time 0, and the real one is only in `Restoration::held`.
A held job needs its due time as its place, and must block its line once that has come.

## Control

A second key's later job is saved just after `reopen`. That key's jobs run in order.

## Fix

From cluster version 6, the first job of a line does not take its key while a closed cluster holds one that fell due before it (`waits_for_reopening`). Held jobs in memory have a second index, by their due times, which is rebuilt from the rows.
Those on the shelf had their times already. Their pages are not read for this, since no sweep can shelve a held job again.

A new phase with the time in it would have needed no second index. But jobs that were held under version 5 would have had to be converted at the raise, in one entry.

It costs such a job a wait until the reopening. Cancelling the held job ends that wait.

Tests: the case above, and `crates/state/src/tests/restored_order.rs`.
