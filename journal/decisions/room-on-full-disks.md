# Room on full disks

## The problem

Release 0.3.0 had four open bugs about full disks, each with a test.

| | cause |
| --- | --- |
| [a held key holds up due jobs](../bugs/a-held-key-holds-up-due-jobs-on-a-full-disk.md), and [timers and a line wait for each other](../bugs/timers-and-a-line-deadlock-on-a-full-disk.md) | once new work was refused, pages of the shelf were read by special rules, which guess what a queue needs next. They had been patched three times |
| [dead letters meet a smaller snapshot](../bugs/dead-letters-filled-the-disks.md) | where no snapshot like the last fitted, jobs were given all the room, although the next one was smaller and did fit |
| [a smaller disk fills](../bugs/smaller-disk-fills-and-stops.md) | admission went by the majority's free room |

The plan was one rule: allocate two snapshots in advance, admit by one budget in the core, and run open work by the ordinary rules. Part of that was built.

## What was built

**Open work runs by the ordinary rules.** The special rules were there because jobs that come back from the shelf make every snapshot larger. But the state already has a bound on that, `hot_job_bytes`, beyond which it shelves them again, and the leader puts it in the log.
So once the disks have less room than that, the leader lowers it to what jobs take then, and a little more. Snapshots stay the size for which room was kept, and a due job costs only log and a new page, which the next snapshot gives back. That needed no change to the state, and so works at cluster version 6 too.
A returning page is charged against the budget that results already have, in the core, as it is applied. The old rules hold only while that is under 10 MiB: between a burst and the next snapshot, or when another file has taken the reserve.

The first version failed its new test, with 180 MB of due jobs and 100 MiB free. It lifted the limit whenever pages had to wait, lest a sweep fill the disk. Memory then went from 11 to 50 MiB in one burst, no sweep had room again, and the queue stalled for good.
Meanwhile 130 MiB of old log lay on the disk, for no follower. The limit is now lifted only if a sweep would not fit, and such a replica keeps no old log that nobody waits for.

**A snapshot takes its room first,** with `fallocate`. A reading of the disk then shows what is really left, and jobs are given no more. That replaced a rule which counted a half-written snapshot as free room.
Where the file system cannot allocate, the file is sparse, and the reading subtracts its holes. A snapshot that meets a full disk is now skipped, and no longer stops the replica.

A reading is up to a second old, so jobs must have little room *before* a snapshot starts. Where none fits, they get only as much as it lacks, or the 8 MiB that a snapshot always leaves. Once the next one fits, its room is kept.
An earlier attempt was given up because the open work's size can fit while the snapshot does not, which would stall the queue for good. The size of a snapshot that was skipped now counts, which ends that.

**The smallest disk limits the group,** by its size and not by its free room. Each voter is taken to have at least nine tenths of its disk, less what Gavel stores. So another file on one machine still refuses nothing, which is what undid the first attempt.
The tenth is for what a file system keeps: ext4 holds back 5% for root, which is more than the reserve of a large disk. A disk with under 8 MiB free is ignored. Nothing can save its replica, and an idle log could take minutes to fill it, with all work refused meanwhile.

## What was not, and why

These were reasoned about, and not tried.

| | |
| --- | --- |
| a file that holds the room of two snapshots at all times | It guards only against other programs' files, and only the snapshot: the log and the keys would still meet a full disk. If it gives way as the disk fills, a file that grows slowly takes it all. If it does not, Gavel refuses work while it holds room |
| a larger reserve, for all that can come back from the shelf | up to 768 MiB more with the defaults, and no help once another file has taken it |
| lowering `hot_job_bytes` below what jobs take | that starts a sweep, which writes all of them to a disk that is short of room |
| deleting the special rules | with no room for a page, the choice is then between reading none and stopping. They read the fewest that keep most queues going |
| moving admission into the core | none of the four bugs needed it. The simulator still sees only whether disks are full |

## What is left

If other files leave under about 64 MiB plus twice the memory of open jobs, the special rules apply for as long as that lasts, with their stalls. The manual says so, beside the point at which no job starts at all.
Attempts that began while there was room are not taken back when another file, or a snapshot that cancellations have made possible, takes it.

## Tests

The four that were marked, and two new cases, which both fail on the build before: `jobs_that_fall_due_fill_the_disk`, with 180 MB of due jobs and 100 MiB free, and `dead_letters_meet_a_smaller_snapshot`.
With 92 MiB free, as in the first report, the second passed on the old build, because the snapshot ended before the jobs had failed. With 67 MiB, one round of failures is enough.
