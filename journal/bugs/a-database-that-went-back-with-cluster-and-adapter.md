# A database that went back with both the cluster and its adapter was served

Left over from [the first fix](a-database-that-went-back-with-the-cluster.md), whose entry guessed that nothing which survives shows the loss.

**How it showed.** A site is lost. The cluster is restored, an asynchronous standby is promoted, and a new adapter serves from it, although it lacks acknowledged commits.

**Cause.** The cluster knew only its backup, and the adapter only its database.

**Fix.** Nothing shows the loss, but the database shows that there may be one. A promotion or a recovery from an archive starts a timeline, and a dump's rows have a new `xmin`. Each checkpoint records both. A new adapter that finds either changed marks the database as behind.
A cluster that was not restored knows every answer, and clears the mark by accepting the claim. A restored one cannot, so the shard waits for `--accept-data-loss`. A drill is excepted, since it is meant to be given copies.

**What cannot be fixed.** Take two histories with one backup. In the first, the shard applies a transaction of its own, its disk is copied, and everything loses power. In the second, it applies another after the copy, and the copy is then put back. The backup, the shard's files and every other shard's are the same in both, byte for byte.
The first must be served, or no restore could do without `--accept-data-loss` on every shard, which would then mean nothing. So the second is served too. This holds for every kind of shard.

**What is left to try.** The argument does not cover a lost transaction that another shard applied, and that is the case which leaves half of one. Each commit could carry its other parts' shards and numbers. A shard would save the highest for each peer, and list them in its inventory, and the cluster would quarantine a shard that is behind any such list.
That changes the protocol, the state and three stored formats, and lets one shard's word quarantine another. It has not been built.

**Cost.** A synchronous standby that is promoted during the cluster's loss needs `--accept-data-loss` once, if its adapter is new too.

**Test.** `a_standby_or_a_dump_that_only_a_restored_cluster_could_vouch_for_is_quarantined`. A copy of the files keeps its marked test.
