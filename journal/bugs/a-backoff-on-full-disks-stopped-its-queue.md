# A backoff on full disks stopped its queue

Found by a model testing the core, as a regression of [the fix that leaves due jobs on the shelf](jobs-that-fell-due-filled-the-disks.md). No release has it.

**How it showed.** Delayed jobs with one concurrency key were on the shelf, and the disks were in their reserve. The first failed once, and nothing in its queue started again.

**Cause.** Its timer stood behind overdue pages. Those were not read, because enough jobs in memory were already waiting for its key.

**Fix.** From cluster version 6, the timer of a job that holds a key fires whatever pages are ahead. If that job is itself on the shelf, the leader reads its page out of turn while the disks are full.

**A second way.** The finder's random drain still stalled, with one key in two queues and on both clocks. The blocked jobs waited for an earlier one of their line, whose page waited for them. A page that has the first job of a line is now read, at any cluster version, if its key has room and another job of that line is in memory.

At first the page was read whatever the key. A model that attacked that gave each of 300 jobs of 1 MB a held key of its own, and the replica stopped for want of room. Its case races the jobs' delays, so `on_full_disks_jobs_that_fall_due_behind_many_held_keys_stay_on_the_shelf` stands for it.
By reading, a line can still stall if its first job is behind a page of other keys that have no job in memory.

**Not chosen.** Reading every page ahead of the timer would work at version 5 too. But one backoff would then bring back the first bug, which stops whole replicas.

**Tests.** `backoff_on_a_full_disk_stops_its_queue`, and `on_full_disks_a_keys_holder_is_retried_from_behind_the_pages_that_wait_for_it` with the one after it.
