# A step of the cluster's clock lets a worker replace its successor

Found by a model testing the last fixes after 0.2.0.

**How it shows.** A named worker is cut off from its start. A second, started 2 s later, runs an at-most-once job. The only replica restarts with its clock a minute later, and the job runs on. When the first worker gets through, it takes the name, the second exits, and the job is `lost`. It showed in 3 of 3 runs.

**Promise.** [Wrong clocks cost only time](../../docs/guarantees.md).

**Cause.** Since ca633aa1, a claimant yields only if the holder's session is no older than itself (`crates/sdk/src/participant.rs:169`). That age is the difference of two wall times (`crates/state/src/workers.rs:423`), so it includes any step. The log's own time might serve, if its loss during an outage is allowed for: `dead_workers_fast_clock_stops_its_successor` needs the outage counted.

**Control.** With no step, the first worker exits and the job runs on. A build from before ca633aa1 passes with the step.

**Test.** `clock_step_lets_a_worker_replace_its_successor`.
