# An incremental backup continued another history

**Found by** a model testing the operator's tools.

**How it showed.** A group of one went back to an old disk after a backup, and shelved other jobs. `backup --since` and `verify` called the chain sound, and `restore` refused it.

**Cause.** The replica compares a shelf by its history's name, since holes break the chain of checksums. Only a restore changes that name. `restore` also checked where the pages join, and the other two did not.

**Fix.** All three check that the increment's first page was written after the base's last, wherever the increment needs any of the base's pages. It is done by the command, so it holds for replicas of 0.2.0 too.

**What is left.** If that first page has been freed, nothing shows the seam. Proof would take a checksum for each page in the request, or a new field in the backup. It needs a majority on old disks, which has lost work already, so the guide says to start a new chain then.

**Test.** `increment_continues_another_history`.
