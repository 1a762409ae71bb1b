# An emptied shard aborted a transaction that had been committed

Found by a model testing the operator's tools. Release 0.2.0 has it too.

**How it showed.** A transaction was undecided in the backup, and then committed. Its shard's disk was lost with the cluster. The empty shard, started with `--accept-data-loss` as the runbook says, made the restored cluster abort it with no doubt listed.

**Cause.** A part above the shard's highest number counted as never asked, which proves an abort. That was tested before whether the shard had lost data.

**Fix.** From cluster version 6, such a part proves nothing, and the doubt waits for a person. The option itself counts as a loss, even if the disk is not behind the backup. At first only an empty disk did, and a model attacking that found that a repeated restore aborted the transaction after all, since the first had moved the shard's position on.

**Cost.** A sound shard that runs with the option through a restore gets more doubts, and may log as forgotten a commit that it had applied.

**Tests.** `emptied_shard_aborts_a_doubt`, `emptied_shard_aborts_a_doubt_in_a_repeated_restore`, and `an_emptied_shard_is_no_proof_that_it_was_never_asked`.
