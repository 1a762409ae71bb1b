# A lapsed lease hides a worker's other jobs

A model testing the core found this at a65b1ea3 and cluster version 6, on real processes. `regressions/run lapsed_lease_hides_a_workers_other_jobs` shows it.

**How it shows.** A worker over HTTP has a long job, and misses the lease of a short one. It takes a job with one attempt, sends a heartbeat for the long one, which gets 200, and dies. The job with one attempt is `failed`.

**The promise.** [A job that kills its worker](../../docs/internals/placement.md#a-job-that-kills-its-worker): when a worker is lost with several jobs, none is charged.

**Cause.** The first lapse retires the worker's sessions, with the long job in them. At the second, `retire_worker` (`crates/state/src/takes/pollers.rs:192`) counts only the attempts of current sessions, whatever has since been heard of the others.
By reading, `company` in `crates/state/src/workers/isolation.rs` has the same gap, so a suspect can be put beside such jobs.

**Control.** If the short job is completed, the job with one attempt waits to start again.

**Fix.** From cluster version 6, a call about one of a retired session's attempts *revives* that session. Its jobs then count among its worker's again, for blame and for isolation, and its next lapse is a new loss.
Counting every retired session would have needed no state. But a dead worker's long leases would then excuse a job that kills its successor alone, for hours.
Tests: the case above, and `a_job_that_is_heard_of_after_a_lapse_counts_among_its_workers_again`.
