# Replicas that were started early refused the restored cluster

**Found by** a model testing the operator's tools.

**How it showed.** New machines were started while the survivors still ran. They refused the restored replica, and emptying each in turn, as the error advised, did not help.

**Cause.** An empty replica keeps to the first lineage that calls on it, and greeted the others with that, so the empty ones handed it back to each other.

**Fix.** `restore` now [refuses while they run](a-restore-misses-running-replicas.md), and names them. For an old replica that returns later, a greeting says when its lineage is only borrowed, and an empty replica takes none from such a caller. So the error's advice works.

**Options.** Letting an empty replica change its lineage would need no restart. But by then it has learned the old cluster's generations, and what each replica has stored, and would pass those to the restored one. Greeting with no lineage has the same flaw.

**Test.** `empty_replicas_do_not_pass_the_lost_clusters_lineage_to_each_other`.
