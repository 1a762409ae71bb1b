# A dead worker's fast clock can stop its successor

Found by a model testing the fixes to gateways and clients.

**How it shows.** A named worker whose clock is fast dies sooner after its start than its clock's error. If its successor then waits for the cluster until that start seems past, it exits with `another process has taken the name`, and no worker is left.

**Promise.** [Wrong clocks cost only time](../../docs/guarantees.md).

**Cause.** The holder's start is by the holder's clock, and is taken for a successor's if it falls within the claimant's life, although the holder is dead (`is_older_than`, `crates/sdk/src/participant.rs:162`). Go and Python have the same rule, by reading.

**Control.** With a right clock the successor serves. So it does with the fast one in the build before 60453c44.

**Fix.** From cluster version 6 the state keeps when each worker's session began, and a refusal gives the holder's age. A claimant yields only if that is also within its own age. Each age is by one clock, so a slow clock on the successor's machine is covered too. Go's shards use no clock again, like Rust's.

The first try put the time in `Holder`, whose stored form is positional. Capping the holder's start at its session's would have needed no new field, but misses a slow successor. Comparing ages in tenths of a second failed the case, whose dead worker had its session for under 0.1 s. It passed 3 of 3 in milliseconds, and now gives that session a second, so that a slow answer cannot fail it.

**Cost.** A time for each worker in snapshots. A session from before version 6 has no age, and is judged as before. If the earlier worker's session begins after its successor has started, as when both wait out an outage, their clocks still decide which is the later. So they do if it began within the time of one answer before.

**Test.** `dead_workers_fast_clock_stops_its_successor`, and for every SDK `test_a_worker_takes_its_name_from_an_older_session_whatever_the_holders_clock_says`.
