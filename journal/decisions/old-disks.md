# Old and empty disks

**The problem.** Raft assumes that a disk never forgets. A replica restored from a backup breaks that while looking healthy. It can elect a leader that
lacks a committed entry, and even if it never votes, its acknowledgements can let a deposed leader commit a second entry at one index.

**The rule** is in `crates/core/src/consensus/rejoin.rs`: a replica counts if its witness vouches for the disk, or it has applied its own admission, or
every other replica has answered its roll call.

| option | |
| --- | --- |
| Rejoin under a new Raft id | Safe for an empty disk, but an old one does not know that it is old. It also needs membership changes. |
| Distrust every restart | Three killed processes could never serve again without the other two. |
| The witness, admission and roll call | Chosen. |

**What turned out simpler than planned.**
- The roll call needs no messages of its own. Replicas already exchange pulses, each addressed to one run of the receiver, so a pulse is an answer.
- What a replica knows about its disk is in the log's frames, not in the witness. So an empty disk stays stale through a reboot, and five empty disks
  never become a cluster.
- `init` leaves a disk *unvouched*, so formatting a live cluster's member by mistake is no worse than giving it an old disk.

**What was wrong.**

| found by | what happened | the fix |
| --- | --- | --- |
| simulator, seed 87, and a review | The roll took the best log of all as its minimum. After a power cut, a stale replica can hold the longest log, and it may not campaign, so nobody could ever be elected. | A stale replica answers with what it knows to be committed. It is one of the lost disks that the roll allows for anyway. |
| simulator, seeds 591 and 2016 | A replica called itself recovered one sync before its disk said so. Crash it then, lose another disk, and a majority is stale. | It serves, and shows as a follower, only once that write is durable. |
| simulator, seed 45376 and six more, one in 16,000 | **Two entries were committed at one index.** A replica started on an empty disk, and its witness took the mark of that disk's first frame. A backup was then restored. It had begun life on an empty disk too, with the very same frame, so it reached the mark and counted at once. An operator who lost a disk might do exactly that. | Only a mark at which the log was confirmed vouches for anything. We had assumed that a checksum chain names one history; it does so only once something unique is in it. |
| a review of that fix | With `--trust-disk` the backup still counted, because a witness that showed nothing was treated as no witness. So was one whose mark seemed too old, as after a rebuild. | A witness is absent, missed or reached, and an operator's trust overrules neither a miss nor a stale run's mark. |
| a review, on real processes | The list of members was not on disk. Starting one replica alone with a shorter `--peers`, which is what anybody tries when a majority is gone, committed two entries at one index. | The list is recorded at the first start, and any other is refused. |
| a review | `--trust-disk` also trusted a freshly formatted disk, and the command trusted one that was known to be stale. | The first needs a log that has held an entry; the second needs `--accept-data-loss`. |

**Found later.** A witness still vouches for [a directory that the replica has left](../bugs/l1-a-directory-that-was-left.md), and a roll can be [that of a smaller group](../bugs/l2-a-disk-from-a-smaller-group.md).

**Evidence.** Trusting the disk, counting an amnesiac, counting only its acknowledgements, and dropping the minimum are all planted bugs. One kind of fault
scripts the shape that they need (a bare majority commits, one of it forgets, the partition moves) and leaves the timing to the seed. The first three are caught
at seed 2, and the last by a scenario.
