# H8: one wrong clock spoiled a new cluster

## How it showed

One replica of three led first with a clock 30 days fast, and every new UUIDv7 got `key_expired` for a month, even after the clock was set. With a clock a year slow, keys were kept for years.

## Cause

Entries carried the leader's own wall clock. The first set the horizon, which never falls, and gains an eighth at most.

## Fix

This is the design that W3, W4 and H9 share. It has two parts.

**The cluster's time is the median of the replicas' clocks** (`clocks.rs`), which each reports in its heartbeats. Of an even number, the middle clock that is nearer to the log's own time is taken, so three replicas
outvote a wrong clock even while one is down. A late heartbeat looks like a slow clock, so the fastest recent reading counts. A replica whose clock is outvoted logs a warning.

**Nothing lasting is fixed by that time until a client's clock has agreed with it,** that is, until the first timed key is accepted. Before then there is nothing to forget, so the horizon may fall or jump,
and storage is given none. That mends a group of one as well.

What remains: if *most* clocks go fast later, the horizon gains an eighth on real time while they do. After eight retention periods, new keys are refused. That costs availability, and never a second effect.

## Test

`a_leader_with_a_wrong_clock_stamps_entries_with_the_others_time` in the simulator's scenarios, `a_wrong_clock_at_a_clusters_start_leaves_no_trace_once_it_is_set` in `crates/core/src/state/tests/clocks.rs`, and the tests in `clocks.rs`.
The simulator's slow clock now strikes every replica at once, since one alone no longer reaches the state.

## Cost

Six bytes in each heartbeat. Times in listings may step by up to a second at a failover, as before.

## Attack

Both original scripts hold. The test fails if the horizon cannot fall before the first timed key.
