# Schedules

[The guide](../../docs/guides/schedules.md) has the rules. These are the reasons.

**The leader works out instants, and logs them.** If every replica read the cron expression, two releases of the zone database would make two different states. So the state holds the expression as text that it never reads.
A `Tick` names the cursor that it was worked out from, and is ignored if the schedule has moved. So a repeated or stale one does nothing, and no look-up of its key is needed.
The cost is one trip through the log for each tick, which limits one schedule's catching up to a tick a commit.

**`croner` and `jiff`.** `croner` has Vixie cron's rule for the hours that daylight saving skips and repeats, and searches backwards, which finds the last 1,000 missed ticks without visiting a year's. The zones are bundled, since the binary is static and its image has no `/usr/share/zoneinfo`.

**Keys.** `NAME@INSTANT` could be taken by a client, and would be kept for good: 31 million keys a year at one a second. So a tick's key has the reserved prefix, and a time, by which it expires.
It cannot then be what prevents a repeat. The cursor does that.

**Stretches, as well as a cursor.** With a cursor that only advances, a clock that visits next year silences a schedule until then. With one that follows the clock back, a step back repeats ticks.
So the cursor follows the clock, and a schedule keeps up to 16 stretches of time in which it has made jobs. More are merged, which can only skip a tick.

**`latest` is the default.** A nightly job that an outage has covered should run once. `all` would flood by surprise, and `skip` would lose a night without a word. A minute's grace keeps failovers out of the question.

**A full queue makes the tick wait.** Passing admission would let a schedule fill memory; dropping at once would lose a tick to a moment's load.

**Lost ticks end when the restored cluster starts,** not at the reopening. The old cluster must be stopped by then, so later ticks have certainly not run.

## Tests

`crates/core/src/timetable/tests.rs` sets the clock: daylight saving, steps, leaps, restores, full queues and the limit. The simulator's seeds from 7,000,000,000 put, replace and delete schedules amid faults, and its referee checks every tick; five planted bugs show that it does.
One of those was real: a schedule that was put while the clocks were ahead made up no missed tick until that time came.
Seed 7000000405 showed a clock that went back before a restore, and returned, making 1,000 lost jobs. A leap now limits those as it does `all`, and only if they are late enough to be missed (seed 7000000255). The seed also showed that the referee took a tick for timely if only its own entry's clock was right; it now allows for a leap over a tick from before the clock was last wrong.
`crates/cli/tests/e2e/schedules.rs` runs 20 schedules of a tick a second under load, while leaders are paused and killed.

At the limit, 10,000 schedules of a tick a second ran on three replicas, a gateway and four workers, all on four cores of a busy machine, in a test build. The leader was killed once.
After 345,509 jobs, each schedule's count equalled its ticks. From 3 s after the kill, none of five listings showed a tick over 0.06 s overdue. That is one run.

Of 2,000 fresh seeds from 7,000,100,000, **7000101331 fails, and is not fixed**: "a new key must be accepted for 1.5s, and is refused after 1.123s". Every clock goes 3 s ahead at 240 ms, and the horizon ends up 377 ms too far on.
By the code, only the cluster's first timed key can move it so, if it comes from a fast client, as some do in that seed; that was not traced. It is the [limit](../../docs/reference/limits.md#clocks) of fast replicas and a client that agrees with them. Schedules do not touch the horizon so early.
