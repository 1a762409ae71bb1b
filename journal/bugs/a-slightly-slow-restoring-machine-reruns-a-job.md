# A restoring machine that was slightly slow ran a delayed job again

**Found by** a model testing keys, clocks and restores, by reading.

**How it showed.** With no `--now`, on a machine that was 7 s slow, an at-most-once job that had just run was kept, and ran again.

**Cause.** The new replicas' clocks overruled that machine's only beyond a minute.

**Fix.** From version 6 they always do.

**Cost.** Without `--now`, a job that falls due between the restore and the replicas' start is lost.

**Test.** `a_job_that_may_have_run_is_lost_if_the_restoring_machine_was_slightly_slow`.

**Two other leads** were read, and not run. `doubts` cannot name a shard that first joined after the backup, since nothing that survives knows of it; the runbook now says so.
A restarted survivor's backup leaves out entries that it does not know to be committed. To include them could bring back work that the lost cluster had refused, and the backup says that it may lack work.
