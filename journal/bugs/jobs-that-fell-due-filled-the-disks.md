# Jobs that fell due filled the disks

**Found by** a model testing the core.

**How it showed.** The disks had 100 MiB free, and new work was refused. Over a thousand shelved jobs of 200 KB then fell due, with no worker. The replicas stopped for want of room.

**Cause.** The leader reads a page of timers 2 s before it is due, and only memory limited that. The jobs were then in every snapshot, until none fitted and nothing could be freed.

**Fix.** While the disks are full, the leader reads a page of timers or ready jobs only when its queue has none in memory to run first. Which pages are read is not replicated, so this holds at any cluster version.

**A wrong guess.** The first try held back only pages of timers, and changed nothing. They moved to the ready lane unread, but were still wanted.

**A second way.** A model that attacked the fix gave the jobs a concurrency key that was held. None became ready, so every page was still read. Timers now also wait while the queue's blocked jobs take more memory than a sweep would leave them.
The test is `on_full_disks_jobs_that_fall_due_behind_a_held_key_stay_on_the_shelf`.

**A lead that did not show.** Running jobs cannot be shelved. Two runs gave 200 slots jobs of about 1 MB, with 70 and 100 MiB free. In both the replica ran on; in the one that was watched, the jobs in memory stopped growing at 67 MiB.

**Cost.** On full disks a shelved queue drains with no read-ahead, and its shelved timers can wait for other keys' blocked jobs.

**Test.** `on_full_disks_jobs_that_fall_due_stay_on_the_shelf_until_a_worker_needs_them`. The finder's two cases take 80 and 130 s, and their set-up races the jobs' delays, so they were not kept. Long delays and a restart under a later clock do not help: no job then fell due.
