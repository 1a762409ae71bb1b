# Some set times ticked twice, or never, when the clocks changed

Found by a model trying faults that are known from similar systems.

## How it showed

In New York, `30 0-22/2 * * *` had no tick for the skipped 2:30, and `0 1-23/2 * * *` ticked at both 1:00s. In Nuuk, where Saturday's 23:00 becomes Sunday's 0:00, `30 23 * * SAT` had no tick.

## Cause

croner 5.1.3 takes any step over 1 for an interval, and matches a skipped time's day against the end of the gap.

## Fix

For an expression with no `*` in its time of day, croner now only finds local times. `timetable/expression.rs` maps each to the moment at which the clocks first reach or pass it. Expanding ranges into lists would have mended only the first case.

Only the leader reads expressions, so this needs no cluster version, and costs nothing.

## Test

`a_range_with_a_step_is_a_list_of_set_times` and `a_skipped_time_belongs_to_its_own_day`, in `crates/core/src/timetable/tests.rs`.
