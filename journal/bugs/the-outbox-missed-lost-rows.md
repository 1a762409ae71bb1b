# The outbox missed rows whose jobs were lost

Found by a model reading the outbox, and shown on 0.2.0 by another.

**How it showed.** A lost row stayed `relayed` if another job had taken its key after the reopening. All did under a new cluster of the same name.

**Cause.** The check asked only whether the key was known, and the outbox knew its cluster by name and lineage.

**Fix.** Each row that a read finds is also submitted under a lineage that no cluster has, which compares the job and can make none. Submitting alone could stall on a full cluster.
The outbox saves the cluster's identity, and refuses another.

**Cost.** The check after a restore sends each known row's payload. The outbox is format 2. One that 0.2.0 made trusts the first identity that it meets, unless that is a drill's.

**Test.** `a_lost_row_is_in_doubt_although_another_job_has_taken_its_key` and `an_outbox_refuses_a_new_cluster_of_the_same_name`.
