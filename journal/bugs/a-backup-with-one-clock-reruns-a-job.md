# A backup with one clock ran a delayed job again

**Found by** a model testing keys, clocks and restores.

**How it showed.** 0.1.0's clocks were 20 s fast. An at-most-once job ran after the backup, seemed not yet due at the restore, and ran again.

**Cause.** With no second clock, the restore believed the only one. A replica with no majority also dated the second clock back by its own wall clock, which the last entry may not have gone by.

**Fix.** Such a replica dates its last entry by its monotonic clock, and gives no second clock if it has been restarted since. The time that clients' keys have confirmed then stands in.
With neither, every delayed job is lost, for a person to retry, unless `--trust-backup-time` is given. `backup`, `verify` and `restore` say so.

**Options.** A margin is a guess at an error that has no bound. The file's own time is reset by a copy.

**Cost.** Such a backup loses delayed jobs even under right clocks. Clients' time lags after an outage, until the next timed key, and loses those that were due within that lag.

**Test.** `a_backup_with_one_clock_loses_its_delayed_jobs_unless_its_time_is_trusted`.
