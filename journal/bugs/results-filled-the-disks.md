# Results that were already owed filled the disks

**Found by** a tester, in two ways, with default settings and nothing else on the disks.

- 3,000 long jobs began on disks of 500 MiB. Other jobs were then submitted until work was refused. The 3,000 finished with results of 60 KB, and two replicas of three exited with `ENOSPC`. There was no fault.
- A worker with 5,500 such jobs was paused beyond its lease, and returned when the disks were at their reserve. All three exited, and the cluster stayed down.

**Cause.** A result cannot be refused, so the limit on attempts lets one start only if its result has room. But nothing kept that room afterwards: the reserve had no term for running attempts. And a lapsed attempt stopped counting against the limit, although its result is taken for 2 more minutes.

**Fix.** The reserve is now at least 64 MiB plus 128 KiB for each running or lapsed attempt, beside the snapshots' room. The leader also takes lapsed attempts' room off the limit that it logs. Both are judgements of the replicas' monitor, so neither needs a cluster version.

**Test:** `neither_new_work_nor_new_attempts_take_the_room_of_results_that_are_awaited`. With the tester's scripts, new work was refused with 461 and 748 MiB free, and no replica stopped.

**Cost.** Nothing changes up to 512 attempts. At 20,000 the reserve is 2.5 GiB, which a disk of 50 GiB had anyway. On disks that are full enough to limit attempts, new work is refused at that limit, and a dead worker keeps its room for 2 minutes, and a tester found that this can stop every queue. That is a known issue: a stall is better than a cluster that stays down.
