# Dead letters filled the disks

**Found by** a model testing the core.

**How it showed.** 100 jobs of 1 MB waited, and another program left 60 MiB free. All 100 were started, and failed for good. Every replica stopped.

**Cause.** Each attempt had room for a result. A dead letter keeps its payload, which is up to 16 times as large, and is written to the keys without passing through the log again.

**A wrong guess.** The room that is kept for a snapshot seemed to cover that, so the first fix acted only where no snapshot fitted. The finder then had the jobs fail while one was being saved, with no other program on the disk.

**Fix.** Results leave room for the payloads of all jobs in memory, beside a snapshot. Where those do not fit, each attempt needs 4 MiB. The leader also charges the memory of every job that ends, until a reading must have shown it, because a quick worker can fail many jobs between two readings.

**Not chosen.** Starting no attempt while no snapshot fits. Finishing jobs is the only way to make one smaller.

**Cost.** On such disks, about 250 attempts run for each GiB that is free.

**Tests.** `dead_letters_fill_the_disks`, and `results_leave_room_for_dead_letters_beside_a_snapshot`. The finder's second case takes 130 s, and was not kept.
