# A review of the standby

By somebody who did not write [it](../decisions/a-standby.md), with debug builds on one machine whose load average was 100 to 250.

## Retirement

A restored cluster called on the old replicas' addresses for 30 days, and each that answered stopped for good. **It has been taken out.** The code is commit 32a466e9, on the branch `kept/retiring`.

The trial: back up a group of three, save 50 more jobs, cut it off, restore the backup as a group of one, and heal the network. The old group elected a leader and served. Two seconds later all three had exited, and would not start. What was left was one replica that lacked the 50 jobs.
The old data was whole, but gave no backup until a file had been deleted on each machine, and the restored replica would have stopped it again at its next boot.

That is the feature working. It is also a false alarm, in which only the standby's region was cut off and customers went on using the old one, and a rehearsal on a network that is joined later. An old replica sees the same call in all three.

| rule | why not |
| --- | --- |
| retire only after `restore --standby` | It spares those who follow older documents, but the false alarm is exactly that command |
| retire only a cluster that has saved nothing since | An old majority that boots saves work before the first call reaches it, and that is the case to be caught |
| retire only a replica that started after the restore | A rolling restart would stop the live cluster |
| refuse writes, and go on giving backups | The data is easier to reach, but the outage is the same |
| a person's command, with an admin's token, that keeps calling | Sound, since a person chooses which side loses. It is not built |

Besides, the certificate of any replica that had not been removed could make the call, and the standby's runbook leaves three of those on idle machines.
Without retirement, an old majority that meets nobody from the restored cluster serves on, as it always has. The runbook now says so where it matters.

## What broke

| | cause | now |
| --- | --- | --- |
| **Exports stopped the copy.** The unit file puts both on one disk, and a week of them is 10,080 snapshots. On a full disk the copy failed, and the exporter, with nothing new to write, reported itself level | nothing was set aside | exports leave the copy a reserve: `exports_leave_the_standby_room` |
| An expired chain stayed for up to a day | chains were deleted only beside a whole export | each export looks. The same test |
| **A restore, drill or export could report a sound copy as damaged** | A reader's lock keeps the standby from tidying. But opening the key store deletes expired segments too, and it is opened again after every broken stream, and at each start | in a standby only tidying deletes them: `a_reader_keeps_its_expired_pages_through_a_broken_stream_and_a_restart` |
| A damaged page left `--data` half made, so a restore from the exports was refused | files are read through first, and a standby's pages were not | they are, which reads the copy twice: `damaged_standby_gives_way_to_its_exports` |
| Rehearsing as the guide said filled the spare's data directory, so the real restore would be refused | | the guide prints a drill of its own, which the runbook's test follows |
| A standby that met its cluster's successor advised restoring the copy, which would start a rival | | it no longer does |

## What held

- The runbook as printed, with TLS, tokens and two callers, and a stand-in for ssh and systemd. Three jobs of 79 were lost, all from the last 0.16 s, and writes resumed 1.7 s after the loss.
- Six drills, with the standby killed beside each, and a replica killed after each, under load and over TLS. Then every replica was destroyed and restored at the same addresses, with the standby still running. Of 577 jobs 14 were lost, all from the last 0.25 s. The standby took nothing from the successor, and all seven chains verified.
- A flipped bit in `latest` or in a page, a short or missing `latest`, and a missing segment: each restore was refused.
- The role `backup` was refused jobs, queues, schedules, doubts, metrics, revoking, reopening, upgrading and moving the leadership.

## Not tried

Days of running. By reading, the copy holds what a replica's `keys/` does, and an increment does not grow with the standby's age. A reader that hangs keeps expired pages on the disk until it ends.
Mending reads a whole backup on the thread that copies, so the copy ages meanwhile. The real systemd unit has not been started, and the cost to the live p99 is still not settled.
