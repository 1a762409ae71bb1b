# Timers and a key's line wait for each other on a full disk

[Fixed later](../decisions/room-on-full-disks.md). Found by a model that ran random backlogs against the last fix to [the reading of pages on full disks](jobs-that-fell-due-filled-the-disks.md). Release 0.2.0 runs these jobs, since it reads every page that is due.

**How it showed.** One mix of twelve had six queues, five keys, and both `delay_ms` and `run_at`. With 100 MiB free it stopped with about 200 of 1,500 jobs left, in 4 runs of 19, and in 1 of 4 before f4629c03. In the three that were then given room, all jobs ran.

**Cause,** by reading, and as the case is built. A line's first job is in memory, but its timer waits for a page of earlier timers. `can_page_wait` leaves that page unread, since the queue's blocked jobs fill its front and none on the page is first in their line. Those jobs are on the other clock, and wait for that first job.
The case itself passes before f4629c03, since its page has jobs that are first in their own lines. So that commit has widened the bug.

**Not chosen.** Undoing that commit, or the rule that pages wait. Either lets jobs that fall due stop the replicas.

**Not tried.** Letting the timer of a line's first job overtake pages, as a holder's does. It was found too late for this release.

**Test.** `timers_and_a_line_deadlock_on_a_full_disk`.
