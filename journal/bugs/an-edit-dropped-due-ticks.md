# Editing a schedule dropped the ticks that were due

Found by a model trying faults that are known from similar systems.

## How it showed

A schedule with `missed: all` had its expression changed just after an outage of ten hours. 576 of 600 ticks got no job, and nothing showed that. With no fault, 22 of 100 edits in the last 3 ms of a second dropped its tick.

## Cause

A change to `cron` or `timezone` moved the cursor to the time of the edit.

## Fix

From cluster version 6, a schedule keeps each earlier expression, with the time at which it was replaced, until the cursor has passed that. The leader's timetable is made of those periods, so the policy for missed ticks works across an edit.
If the earlier ones have no tick left, the leader logs that at once, and they are forgotten.

Leaving the cursor alone was not enough: a daily schedule that was changed to hourly would have made up hours that it never had.

## Cost

- At most 16 earlier expressions are kept, and a further edit is refused until the schedule has caught up. Edits within one second count once.
- Nearly every edit of the times takes one more entry.
- Ticks that were due get the new job, as they always did when only that was edited.

## Test

`an_edit_leaves_the_ticks_that_were_due_to_the_policy`, in `crates/core/src/timetable/tests.rs`. The simulator's referee now checks a tick from before an edit against the expression of its time.
