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

If *most* clocks went fast later, the horizon gained an eighth on real time, and after eight retention periods new keys were refused. It now gains only up to the latest time that a client's key has confirmed, and otherwise keeps pace with the log.

What remains: most replicas *and* a client are fast together, as on one machine. That is just what a long outage looks like, after which keys must expire again. So the horizon follows them, and it cannot fall, since records behind it may be gone.
That costs availability, and never a second effect. Tracking the newest key that has really been forgotten would let right keys in again if the clocks were set within a retention period. That was not tried:
it helps only in a cluster's first retention period, and lets a delayed copy of a request run after its `key_expired`, which callers take to hold for every copy. That is possible today only until the first timed key is accepted.

## Test

`a_leader_with_a_wrong_clock_stamps_entries_with_the_others_time` in the simulator's scenarios, `a_wrong_clock_at_a_clusters_start_leaves_no_trace_once_it_is_set` in `crates/core/src/state/tests/clocks.rs`, and the tests in `clocks.rs`.
The simulator's slow clock now strikes every replica at once, since one alone no longer reaches the state.
`new_keys_are_taken_however_long_the_replicas_clocks_are_fast` failed before its fix, and what remains has a test there that is expected to fail.

## Cost

Six bytes in each heartbeat. Times in listings may step by up to a second at a failover, as before. After an outage, the horizon makes up the lost time only once a new timed key has been accepted.

## Attack

Both original scripts hold. The test fails if the horizon cannot fall before the first timed key.

The horizon's new limit was read by somebody else. It only ever slows the horizon, so it can forget no key sooner. Three tests in `keys.rs` now also submit a key from the wrong clock.
Without that the horizon would not hurry, which is what they are about. Their assertions are the same.
