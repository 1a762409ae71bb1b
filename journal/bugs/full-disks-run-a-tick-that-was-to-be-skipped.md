# After full disks, a tick that was to be skipped runs late

Found by a model testing 0e9a7ed9, which brought it in: c84d6e52 does not have it.

**How it shows.** The first tick that falls due while the disks are full gets its job when there is room again, however late, even with `missed: skip`. Meanwhile `blocked` is null.
With a limit of 2 s, a job was made 8 s late. In the control, before the disks fill, none is late.

**The promise.** Of missed ticks, `skip` makes a job for none (docs/guides/schedules.md).

**The cause.** A tick that has been judged already waits in `Sequencer::ticks`, and is released without being judged again (`crates/core/src/replica/mod.rs:332`).

Test: `full_disks_run_a_tick_that_was_to_be_skipped`.

**The fix.** No tick is worked out while the disks are full, so each is judged when there is room again. A schedule's `blocked` does not name the disks; the cluster's status does.
