# A first timed key under fast clocks got right keys refused

**Found by** the simulator, and shown on real processes by a model testing keys and clocks.

**How it showed.** After 3 s of clocks that were 28 s fast, with a retention of 10 s, every new UUIDv7 got `key_expired` for 16 s.

**Cause.** The first timed key moved the horizon to its own time at once, so that a first boot in 1970 would leave no trace.

**Fix.** From version 6 the horizon catches up at its usual eighth. It skips only if it is over a day before the point from which keys' times count, and only to that point, below which no key is refused.

**Cost.** A cluster whose clocks were slow, or which was down, before its first timed key keeps keys for longer until the horizon has caught up.

**Test.** `a_first_timed_key_in_a_moment_of_fast_clocks_gets_no_right_key_refused`. The simulator's seed passes too, but other changes have altered its run.
