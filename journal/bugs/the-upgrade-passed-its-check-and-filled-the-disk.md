# The upgrade from 0.1.0 passed its check, and filled the disk

**Found by** a model testing the operator's tools.

**How it showed.** With 110 MB of failed jobs and 5 MiB more free than the guide asked for, two replicas of three filled their disks. Neither release then ran on them.

**Cause.** The check allowed a flat 64 MiB for the log after the snapshot.

**Fix.** It reads that log, and counts it three times: a job can be in a snapshot, staged and imported at once. The finder suggested twice, which leaves out the snapshot.
It also counted the old keys by their files, which the old store compresses, so it now adds up their records. That came from reading, and no run showed it.

**Cost.** The first start reads the snapshot, that log and the old keys twice. The room is checked and not reserved, so another program can still take it.

**Test.** `upgrade_leaves_no_room_for_the_log` in `regressions/`.
