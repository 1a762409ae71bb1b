# A step of the cluster's clock lets a worker replace its successor

Found by a model testing the last fixes after 0.2.0.

**How it shows.** A named worker is cut off from its start. A second, started 2 s later, runs an at-most-once job. The only replica restarts with its clock a minute later, and the job runs on. When the first worker gets through, it takes the name, the second exits, and the job is `lost`. It showed in 3 of 3 runs.

**Promise.** [Wrong clocks cost only time](../../docs/guarantees.md).

**Cause.** Since ca633aa1, a claimant yields only if the holder's session is no older than itself (`crates/sdk/src/participant.rs:169`). That age is the difference of two wall times (`crates/state/src/workers.rs:423`), so it includes any step. The log's own time might serve, if its loss during an outage is allowed for: `dead_workers_fast_clock_stops_its_successor` needs the outage counted.

**Control.** With no step, the first worker exits and the job runs on. A build from before ca633aa1 passes with the step.

**Test.** `clock_step_lets_a_worker_replace_its_successor`.

**Fix.** Two patches to a rule that compared wall clocks had each left a case, so the rule has gone, with `holder_started` and `held_for_ms`. A worker's serial now carries its age by its monotonic clock, and the state compares ages (`crates/state/src/workers/seniority.rs`).
The log's time gives only the least age that the holder can have. That is enough to let a younger claimant in. An older one waits until the holder has been challenged and has given its age again, or has lost its lease.

| considered | why not |
| --- | --- |
| the log's time alone | it stands still in an outage, so a dead holder seems younger than its successor |
| the wall clock for outages only | this bug's step is in an outage |
| a field for the age | 0.2.0 refuses an unknown field, and the serial is stored already |

**Cost.** It needs cluster version 6, so until then the later claim wins, as in 0.2.0. A successor that waited out an outage for longer than its dead predecessor had lived now waits for that one's lease. Two starts are told apart only to within the time that a claim takes.

**More tests.** `wrong_clock_decides_between_workers_after_an_outage` shows the case that the last patch had left, and fails without this fix. See also `crates/state/src/tests/seniority.rs`.
`test_a_worker_keeps_its_job_while_an_earlier_one_contests_its_name` replaces the conformance test that forged the two fields.
