# A cron expression that matches only in the gap held a thread

A model reviewing schedules found that `* * 2 8-14 3 +SUN` in `America/New_York` took 1.8 s to refuse in a test build, on one of the four threads that read the disk. Any client may send it.

## Cause

For an expression with a `*` in its time of day, the library steps through each second of a gap, in every year up to 5000.

## Fix

The search first goes by local time. If the clocks skip the match that it finds, it leaps from gap to gap, in either direction. After 100 it gives up, since a zone's rules follow the calendar, and every kind of year comes round within 40.

The first fix only refused such expressions quickly. But `* * 2 8-15 3 +SUN` is valid, and crosses several years' gaps for each tick, on the leader's applying thread too. Ten listings of 500 such schedules took 47 s of the processor, and now take 0.25 s.

## Cost

The next tick of such an expression is searched for twice.

## Test

`regressions/run cron_in_the_gap_is_slow_to_refuse`, which counts processor time. `leaping_over_gaps_finds_the_ticks_that_stepping_through_them_does` compares the ticks with the library's.
