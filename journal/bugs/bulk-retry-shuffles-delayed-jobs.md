# A bulk retry shuffles delayed jobs

A model testing the core found this at a65b1ea3, on real processes. `regressions/run bulk_retry_shuffles_delayed_jobs` shows it.

**How it shows.** A transaction enqueues twelve jobs with one concurrency key and one delay. Its shard is removed, so they are lost, and one bulk call retries them before they are due. They ran as 9, 10, 11, 3, 0, 4, 5, 6, 7, 2, 8, 1, and in another order each time.

**The promise.** [Many jobs at once](../../docs/guides/queues.md#many-jobs-at-once) takes jobs oldest first, and saves those of one key one after another to keep their order. A retry [keeps the due time](../../docs/guides/queues.md#dead-letters) of a job that never started.

**Cause.** `Unfinished::retry` (`crates/server/src/api/dead_letters.rs:51`) turns the due time into a delay, from the time of the last entry that its replica has applied. The state counts that delay from the later entry that saves the retry.
The gap between the two differs for each job, and a key's line is in the order of due times.

**Control.** The same jobs with no delay keep their order.

**Fix.** The retry gets the due time as its `run_at`, which does not depend on when it is saved. It then goes by the cluster's wall clock, from which that time was worked out anyway. The case above is the test.
