# A job was charged for its neighbour's crash

Found by a model testing the state machine.

## How it showed

An HTTP worker polled two queues, and a job of one kept killing it. A sound job of the other, which never ran alone, failed with "the worker was lost". So did a suspect that ran for over a minute, and was lost with five others.

## Cause

A loss was judged by the company that the job was meant to have. But isolation ends after a minute, and over HTTP it covered one queue.

## Fix

All from cluster version 6:

- A job is charged for a loss only if it was alone.
- A suspect that was meant to be alone, and was not, is joined by no job from then on, so a slow killer still ends. Its wait for an empty worker doubles with each loss. With no limit, one endless job would starve it and idle the worker.
- An HTTP worker's sessions are taken together, and a drain for a suspect covers them all. Without that, a backlog on the other queue would keep the killer in company for ever.
- Looking for the same mistake elsewhere found that a timeout could fall between a crash and the end of the lease. That charged the job, and left its neighbour to be lost "alone". Now the timeouts of a worker that has several jobs and no stream wait until it is back or lost.

Not fixed: that last case where no stream closes, as over HTTP or when a machine vanishes. Nothing then tells a dead worker from a slow job before the lease ends, and waiting for that would make every timeout late.

## Cost

A long job that has lost three workers can have one to itself for as long as it runs. A timeout can be late by a lease.

## Test

`a_suspect_that_outlasts_its_isolation_is_not_charged_and_is_then_alone_throughout` and `a_timeout_that_falls_between_a_crash_and_the_end_of_the_lease_charges_no_job`, in `crates/state/src/tests/blame.rs`,
and `a_suspect_is_kept_apart_from_its_workers_other_queues_even_under_a_backlog`, in `crates/state/src/tests/takes/offers.rs`.

## Later

Keeping a suspect alone for as long as it ran broke 0.2.0's promise that slots are kept for a minute at most. That promise cannot stand in full beside two others: that a loss in company is never charged, and that a killer runs alone in the end.
A job that kills after two minutes, under a backlog, is always in company if the minute holds, and so would kill workers for ever.

So the minute holds until it has proved too short for that very job, and then doubles with each loss, as the drain does. An endless job no longer has a worker to itself for good. It costs a slow killer a few more crashes: four, for one that takes ten minutes.
Test: `a_suspect_that_outlasts_its_isolation_is_not_charged_and_is_then_alone_for_twice_as_long`.
