# A schedule that is put again after a restore runs its new job at its old times

A model testing the operator's tools found this in a65b1ea3, on real processes. It is new with cluster version 6. `regressions/run restored_schedule_ticks_by_its_replaced_times` shows it.

## How it shows

After the backup, a schedule is changed from every 2 s to once a year, with another payload. The restored cluster is closed for 10 s, the change is put again, and the cluster is reopened. The yearly job is enqueued four times at once, for times after the first change had been acknowledged.

## The promise

[Schedules](../../docs/guides/schedules.md#after-a-restore) and step 6 of [the runbook](../../docs/operating/runbooks/lost-majority.md) give "put or delete again" as the way to make good a lost change. A new `cron` "holds from the moment that it is put".
The same page says that ticks which were due stay due, so the code follows that rule, and the runbook no longer works. Changing either would do.

## Cause

A closed cluster lets ticks wait. Since edits stopped dropping due ticks, `put_schedule` (`crates/state/src/schedules.rs:194`) keeps the backup's expression for all the time until the put.

## Control

A schedule that is deleted first makes no job. Nor does the same put under 0.2.0.

## Fix

In a closed cluster, new times drop the ticks that are waiting, as in 0.2.0. Nothing says when the lost change was made, so no tick since the backup is known to be due. A change that is really new drops them too.

Tests: the case above, and `a_change_that_is_put_again_after_a_restore_leaves_no_tick_of_the_old_times_due`.
