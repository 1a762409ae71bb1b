# "It can lose 2 more", with two hung disks

**Found by** a model using the cluster as an operator would.

**What happened.** 20 s after two disks of five had hung, the status counted all five, `gavel_spare_replicas` was 2, and no page fired. Stopping one sound replica stopped writes.

**Cause.** The count left out only replicas that were silent or could not vouch for their disks. Consensus knew of the hung ones, and the monitor never asked.

**Fix.** A replica reports `disk_hung_for_ms`, and gives that as its reason in place of "catching up". The status, the console and the metric share one count, which leaves it out, and also one that refuses requests while over 5 s behind.
The second rule covers a hung replica of 0.2.0, which reports no such field.

**Tests.** `the_status_does_not_count_a_replica_whose_disk_hangs`, and `a_replica_that_is_far_behind_or_whose_disk_hangs_does_not_count`.
