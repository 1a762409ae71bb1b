# A restore missed replicas that were running at its own addresses

**Found by** a model testing the operator's tools.

**How it showed.** `restore` succeeded while two of its `--peers`, which had joined since the backup, took writes for the old cluster.

**Cause.** It dialled only the addresses in the backup.

**Fix.** It dials `--peers` too, also in a drill. `--drill` used to be the way past something else that listens there, but now makes a separate cluster, so `--ignore-address` does that, for one address at a time.

**What remains.** A replica that is in neither the backup nor `--peers` cannot be known.

**Test.** `a_restore_needs_the_old_replicas_stopped_and_a_second_clock`.
