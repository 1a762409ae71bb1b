# A due job was overtaken within its concurrency key

A delayed job joined its key's line when its timer fired. So whatever made a timer late let a newer job go first: a page that was still on disk, an entry's budget of timers,
another queue's lane, or a transaction that was not yet applied. Only the first was known. The others came from asking what else delays a timer.

| option | |
| --- | --- |
| every keyed job waits while any keyed timer is late | No memory. But ten million reminders that fall due, or one damaged page, would stop every key in the cluster |
| a filter of keys for each page | A new job would probe every late page, and with 78,000 of them each probe finds a false match |
| a count of delayed jobs for each key | A parcel with a reminder next week would wait for any late page |
| convert `run_at` to the log's time as it joins | The two clocks jitter, so jobs with one `run_at` would lose the order in which they were saved |
| **a job has its place, by its due time, from when it is saved** | Chosen. A page already stood in a line at the place of its first job, so timers' pages now do too |

Only the last was built. A line has a strand for each clock, and only their first jobs are compared (`crates/state/src/jobs/line.rs`).

**The price** is that a delayed job's key takes memory from the start. Such jobs are refused at about two million on a queue, by default, like those without delays. Before, only the disk limited them. Jobs without keys pay nothing.

**It removed a second fault.** Falling due used to take memory, so a queue near the limit read no timers while it had ready pages. One that always had some starved its timers. That rule is gone.

**The first version had a fault of its own,** in 12 of 1,500 fresh seeds, after 400 others had passed. It dated a late timer on the wall clock by how far apart the clocks were when it fired.
After an outage that was too late, so a `run_at` passed it, and the jobs behind it. The state now remembers the wall clock's last 256 steps.

The tests are in `crates/state/src/tests/due_order.rs`. The simulator now checks the order of delayed jobs too.

## Other wrong answers that were mended with it

| fault | cause | change |
| --- | --- | --- |
| a bulk change's totals left out a step whose answer was lost | they were counted by the replica that served the step | The state counts, under a random id in the page's token, and the token says how many have been reported. Counting from the lists would fail, since a changed job has left them |
| a saved schedule was answered `not_found` | the answer was read after a later deletion | It is answered with what it saved |
| a repeated deletion of a missing schedule succeeded | only the request's id was remembered | So is its outcome |
| a restore's count of held jobs left out the shelf | it had a count of its own | It uses the one that `gavel cluster doubts` does |
| keys that finished under a far-ahead clock kept every later file | files expired only from the front | Each segment expires by itself, and leaves a hole. Keeping such keys for good was rejected: when they finish, a fast clock looks just like the end of a long outage |
| a page that no replica had intact was reported only as a warning about keys | | It has a critical alert, a line in the status and a runbook. Nothing can write it off, since only its bytes say whose jobs it has |
