# A worker took one signal from `timeout` for two

A model testing the SDKs saw SIGTERM through `timeout` kill 2 of 12 Python workers.

**How it showed.** Their running jobs did not finish. `gavel worker` does the same.

**Cause.** `timeout` signals its child, and then its whole group. The kernel merges the two only if the first is still pending.

**Fix.** Signals within 50 ms of the first count as that one. Their sender cannot tell them from a person's second, since it is the same.

**Cost.** A second signal must come over 50 ms after the first. A Python worker's main thread sleeps for that long, once.

**Test.** `a_signal_that_comes_twice_at_once_lets_jobs_finish`, for each.
