# A leader whose clock is about 5 ms off makes the cluster's time flutter

Found by a model testing 0e9a7ed9, which brought it in: c84d6e52 does not have it.

**How it shows.** The time then steps back and forth by 5 ms many times a second. Before `gavel cluster upgrade`, a delayed job that is held for some seconds can then overtake an earlier `run_at` job of its concurrency key.
Of 1,000 jobs saved in turn, up to 200 were dated before the previous one. With right clocks, as in the control, they are in order. The overtaking showed in 6 runs of 8, and in none of 4 on c84d6e52: found three replicas on 0.2.0, roll them to this build with the leader 5.5 ms slow, and hold a job with a delay of 3 s behind a paused shard for 14 s under load. At version 6 the order held.

**The promise.** One wrong clock changes nothing (docs/guarantees.md), and a key's jobs start in order (docs/guides/jobs.md).

**The cause.** `cluster_time` (`crates/core/src/clocks.rs:77`) switches between the own clock and the median at 5 ms with no hysteresis, and readings jitter by 1 ms. Version 5 remembers only 256 steps.

Test: `close_clock_makes_the_time_flutter`.

**The fix.** The time is the machine's own clock plus a correction, which changes only when that is over 9 ms from the median, and is dropped once the clock itself is within 5 ms. My first version had one threshold, so a few milliseconds of correction outlived a mended clock for good, which seed 7000000644 found. `readings_that_waver_at_the_resolution_do_not_put_the_time_back` holds it to that too.
