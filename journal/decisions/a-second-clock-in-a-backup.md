# A second clock in a backup

A restore keeps the delayed jobs that are not yet due, and for that it must know the backup's age. The file had only the replicas' median time. [The review](../reviews/reopen.md) showed what follows when most of those clocks are wrong:
two days slow, and next week's job starts two days early; 65 s fast, and an at-most-once job that has run is kept, and runs again.

| option | why not |
| --- | --- |
| lose every delayed job, as 0.1.0 did | safe, but the runbook then sends next week's reminders today |
| the file's modification time | copying a backup changes it |
| refuse a backup when the two clocks disagree | a wrong clock would cost the backup itself |
| have the caller's clock replace the cluster's | only moves the trust to one machine |
| **keep both, and take the safe one for each question** | chosen |

The request carries the caller's time, and the replica turns it into the time of the backup's last entry, which also works for a replica that is behind. A job is lost if it was due before the restore by the earlier clock,
and otherwise starts by the later. So one right clock is enough. A wrong one makes jobs late, by at most the backup's age, or loses them for a person to retry, and a retry keeps the due time.
The request's own delay counts as a difference between the clocks: milliseconds, as a rule.

If every clock is wrong in the same direction, the file is just that of another age, and nothing can tell. That limit keeps its test.
