# Trying to break the fixes to the state machine

A model read twenty fixes, and tried them on real processes, for about half an hour.

## Bugs

- [Transactions that complete jobs can fill the disks with their parts.](../bugs/completions-parts-fill-the-disks.md)
- [A last attempt that waits for an HTTP worker stops a limited queue.](../bugs/idle-poller-stalls-a-limited-queue.md)
- [After a pause, takes on a queue with a rate flood the log.](../bugs/early-claims-flood-the-log.md)
- [Hundreds of limited and busy queues slow every commit.](../bugs/many-limited-queues-stall-commits.md)
- [A repeated take can be given an attempt that has timed out.](../bugs/repeated-take-gets-a-timed-out-attempt.md)
- [A job that waits for room on the disks is said to wait for a worker.](../bugs/job-held-back-by-disks-blames-workers.md)

## Each commit

*The load* and *the restores* are [two runs](../runs/jobs-through-an-upgrade-and-a-restore.md). *Its case* is an existing one in `regressions/cases`, and each of those passed.

| commit | | how |
| --- | --- | --- |
| 27ab4541 | ran | the load and two of its cases; two bugs |
| 79bd3003 | ran | its case, and the load with paused shards |
| 4f556cba | ran | its two cases; two bugs. The bound on look-ups was only read |
| d05522a5 | ran | an endless suspect had its worker to itself for 60 s, and then for 120 s |
| bdc1bffa | ran | the load and its case; one bug |
| 3a05a45e | ran | its two cases |
| 28005374 | ran | the load and its case |
| 82d84594 | ran | the load; one bug |
| ae896e4f | only read | |
| c1b6f3c3 | ran | the load. Its code was read in part, as it is now |
| 4cced3b2 | ran | a take that hangs up after a stray line end, and a result of 70 KB |
| 432d0a1e | ran | four edits just after stalls lost no tick. The search across a change of the clocks was skipped |
| 039d33fd | ran | the restores, and one of its cases |
| deb2ded6 | only read | |
| 47f46a74, 8ef6d62b, 18248586, 1b6278b3 | ran | only their cases |
| e41a9fce | ran | the restores and its case |
| 929de9bc | only read | |

## Are the changed checks as strict?

This is by reading. These are looser:

- **929de9bc** makes `jobs/audit.rs` skip its check of every concurrency key's line if any page, of any queue, has a gap. Only the lines that have jobs on such a page need that excuse. The commit's message does not mention it. The excuse has since been narrowed to the keys of the jobs that were recalled.
- **27ab4541** makes `audit/progress.rs` pass over a whole limited queue while a last attempt awaits a take, which hid the second bug above, and went with its fix. It also passes over every idle slot of a stalled pool that has a failing worker. The slots that may be kept now come from `wanted_slots`, the function that placement itself uses, so a mistake there cannot show.
- **432d0a1e** makes the schedules' referee take a tick's expression from the state's own `earlier`, and return before its check for skipped ticks if that expression has been replaced. So it cannot see a due tick that an edit drops, which is the bug that was fixed.
- **c1b6f3c3** and **432d0a1e** moved most tests of takes, of fleets and of the timetable to the newest cluster version alone. They no longer cover version 5, which an upgrade still runs.

These changed with the behaviour, and for good reason:

- 4f556cba's former known issue now demands a refusal within 5 s, and no longer that the job is saved.
- bdc1bffa excuses a stream's free slot while only an offer is allowed.
- d05522a5 demands doubling times in place of isolation throughout.
- 4cced3b2 demands 413 for 5 MiB, and no longer for 70 KB.
- 039d33fd has three tests of the shelf restore without reading pages, as 0.2.0 did.

The rest are as strict as they were, or stricter.
