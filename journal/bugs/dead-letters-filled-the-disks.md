# Dead letters filled the disks

**Found by** a model testing the core.

**How it showed.** 100 jobs of 1 MB waited, and another program left 60 MiB free. All 100 were started, and failed for good. Every replica stopped.

**Cause.** Each attempt had room for a result. A dead letter keeps its payload, which is up to 16 times as large, and is written to the keys without passing through the log again.

**A wrong guess.** The room that is kept for a snapshot seemed to cover that, so the first fix acted only where no snapshot fitted. The finder then had the jobs fail while one was being saved, with no other program on the disk.

**Fix.** Results leave room for the payloads of all jobs in memory, beside a snapshot. Where those do not fit, each attempt needs 4 MiB. The leader also charges the memory of every job that ends, until a reading must have shown it, because a quick worker can fail many jobs between two readings.

**A third way,** from a model that attacked the fixes. While a snapshot was being saved, less than a whole one was free. That passed for a disk on which none fits, so jobs were given the room that the rest of it needed.
A replica now reports the room of the snapshot that it is saving as free.

**Not chosen.** Starting no attempt while no snapshot fits. Finishing jobs is the only way to make one smaller.

**Cost.** On such disks, about 250 attempts run for each GiB that is free.

**Tests.** `dead_letters_fill_the_disks`, `snapshot_lets_jobs_into_its_own_room`, and `results_leave_room_for_dead_letters_beside_a_snapshot`. The finder's second case takes 130 s, and was not kept. With the fix its results stop before the disk is as full as it waits for; with that mark raised from 150 to 230 MiB, it passed.

**A fourth way was [fixed later](../decisions/room-on-full-disks.md).** The same model left 92 MiB free beside a snapshot of 100 MB, cancelled 40 jobs, and failed the other 60 while a smaller snapshot was being saved. The replica stopped in three runs of three.
Two cures were weighed, and neither was built. Keeping room for the open work's size would stall a draining queue for good, at the point where that fits but a snapshot, which needs 8 MiB more, does not.
Abandoning a snapshot once the rest of it no longer fits is safe, but comes too late near its end. A full cure has the snapshot allocate its file first, and withdraws the jobs' room before it does.

**Not tried.** By reading, removing a shard, and releasing held jobs to the shelf, write payloads whatever the room.
