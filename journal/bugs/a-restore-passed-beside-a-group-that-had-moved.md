# A restore passed beside a group that had moved

**Found by** a tester of the operator's tools.

**How it showed.** Five replicas served at new addresses in `--peers`. A fresh backup was restored beside them, and both clusters gave out one at-most-once job.

**Cause.** `restore` dials the backup's roster, which keeps the addresses that the replicas joined at.

**Fix.** The replica that gives a backup writes the addresses that it uses into that roster. No replica goes by it, since a restore makes its own.

**Test.** `restore_beside_a_group_that_has_moved`.

**What is left.** A group that moves after its backup, and a name that does not resolve, still pass for stopped.
