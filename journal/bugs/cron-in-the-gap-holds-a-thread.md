# A cron expression that matches only in the gap held a thread

A model reviewing schedules found that `* * 2 8-14 3 +SUN` in `America/New_York` took 1.8 s to refuse in a test build, on one of the four threads that read the disk. Any client may send it.

## Cause

For an expression with a `*` in its time of day, the library steps through each second of a gap, in every year up to 5000.

## Fix

The search first goes by local time, and leaps over each gap. After 100 gaps with no other match it gives up, since a zone's rules follow the calendar, and every kind of year comes round within 40. Otherwise the library answers as before, so no tick moves.

## Cost

The next tick of such an expression is searched for twice.

## Test

`regressions/run cron_in_the_gap_is_slow_to_refuse`, which counts processor time.
