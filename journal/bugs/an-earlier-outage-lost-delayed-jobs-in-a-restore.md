# An earlier outage made a restore lose delayed jobs

**Found by** a model testing the operator's tools. It was never released, and was the unfixed half of [an earlier bug](survivors-backup-loses-delayed-jobs.md).

**How it showed.** A cluster took one timed key, and was later down for two days. A restore from a restarted survivor made tomorrow's jobs `lost`, with no warning, and despite `--trust-backup-time`.

**Cause.** Such a backup's second clock is the time that clients' keys have confirmed, which stands still in an outage. It counted however far it lagged, and outranked the flag.

**Fix.** The flag outranks it. If it lags by over a minute, `backup`, `verify` and `restore` say that there is no second clock, which is when the runbook says to give the flag. Without the flag it still serves as the earliest time that the backup can have.

**What is left.** A lag of under a minute gets no warning, and loses the jobs that are due within it.

**Test.** `earlier_outage_loses_delayed_jobs_in_a_restore`.
