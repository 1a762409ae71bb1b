# A database that went back together with the cluster was served

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** A cluster's restore and an asynchronous failover left ten half transfers, with nothing in doubt, although the adapter had run throughout.

**Cause.** The adapter left the verdict to the cluster, which knew only its backup, and then forgot its own position.

**Fix.** It keeps its highest position until a cluster accepts a lower one, and at once marks the database as behind, so that a restart loses nothing. It gives no inventory from a marked database.
A cluster that was not restored clears the mark by accepting the claim. Stopping in every case would refuse a standby that lacks only what was never reported.

**Cost.** A standby that lacks only unreported work needs `--accept-data-loss` if the cluster is restored too. It is another matter [if the adapter died as well](a-database-that-went-back-with-cluster-and-adapter.md).

**Test.** `a_database_that_went_back_with_the_cluster_stays_quarantined_until_the_loss_is_accepted`.
