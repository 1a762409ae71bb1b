# A standby

**The problem.** A group in one region loses everything since its last backup when that region goes. In a trial with a backup that was only 10 s old, 408 of 3,993 orders were never shipped, and were on no list.
The target: at most 2 s lost, writes back within 60 s of one command, and the live p99 no more than a tenth higher. Restores had bred more bugs than anything else, so there was to be no second way to restore.

## What is copied

| option | loses | why, or why not |
| --- | --- | --- |
| a member that does not vote | a round trip | The recovery poll and a raise of the version wait for every member, so a dark standby would block both. Promoting it is still a restore |
| the log, shipped and replayed | a round trip or two | It needs a new feed, the replicas must keep log for it, and an entry that kills the replicas kills it too. It is the only option whose cost does not grow with the open work |
| **an incremental backup each second** | **1 to 2 s** | The call, the format and the restore exist. A standby that was away needs no log. But each increment has all the open work |

## How it is kept

| option | |
| --- | --- |
| the files of a chain | 86,400 a day, each with a snapshot, and nothing expires until a new whole one has been fetched |
| a replica's data directory, converted in place by the restore | The restore would skip copying and indexing the keys. But that is a second restore, one that fails leaves no copy, and a drill would use the copy up |
| **a key store, and one file that is replaced last** | The file is the increment without its pages, so the snapshot and the label's second clock change together. A reader writes the directory out as one whole backup |

`restore --standby` pipes that into the reader that files go through. Exports are the same bytes, and `verify --standby` reads them too. The test of power cuts demands that they equal, byte for byte, a whole backup that the source gave.
The price is that a restore copies and indexes every key, as from a file. That was not measured with many keys.

Readers open no key store, since opening one cuts files back. They read pages by the saved marks, under a shared lock, and the standby deletes nothing meanwhile. So it goes on copying through a drill or a day's export.

## Smaller choices

- **Only backups that passed through the log are taken.** A survivor without a majority may have a second more, but then the standby could stay with a replica that is cut off, and a refusal of its base would no longer prove another history.
- **Another history is refused before its first page is stored,** by the header: the archives' secret names the cluster, and each restore or drill renames the shelf's history. The snapshot's identity and lineage are compared too, and the chain of checksums catches old disks.
  After any failure the store is opened again, which deletes what was received. Otherwise those pages would count towards the next backup.
- **Its name and age travel as gRPC metadata.** A replica of 0.3.0 refuses a field that it does not know, and the standby must be upgraded first.
- **It has turns of its own at a replica.** There was one, and a person's backup would have been refused whenever the standby held it.
- **The alerts read the standby's own metrics.** The replicas remember a standby only in memory, so an alert on theirs would end when they restart.
- **It scrubs, and mends from a whole backup.** Without that, rot would be found on the day of the restore. A call for single pages would be cheaper, and one more thing for a token to be allowed.

## Retiring the lost cluster

**This was built, and taken out again,** since it could stop a live cluster: see [the review](../reviews/review-of-the-standby.md#retirement). It is commit 32a466e9, on the branch `kept/retiring`.

| option | |
| --- | --- |
| the standby calls on the old replicas | It is stopped at the restore, and a restore from a file has none |
| a file in the first replica's directory | It changes no state, but the calls end when that replica is replaced |
| **the state names its predecessors, and every replica calls** | One tagged addition, which no rule of the log reads |

A replica retires only if both its identity and its lineage are those named. "Any lower lineage" would also catch an earlier restore from the same backup, but then a discarded restore from a fast clock could retire the good one.
The first design had a retired replica go on giving backups. That is a third mode for every call, and a group of one would need its own rule. It stops instead, and its directory is untouched.
Addresses that the new group uses are not called, so old disks that are booted at those are only turned away, as before.

## Measured

All on one machine of 32 cores that other builds kept busy, with a load average of 40 to 500, and with a standby from the debug profile. The times are too high by an unknown amount.

`standby_outlives_every_replica`, 11 runs at a few hundred transactions a second: the work of the last 0.12 to 0.78 s was lost, 1 to 10 doubts were left, and writes resumed 0.6 to 1.4 s after the restore began, with under 2,500 keys.

The lab, with three replicas of a release build from before this change, one run each:

| load | the copy's age, p50 and worst | an increment, median and largest | the standby's processor | decided p99 with it | without |
| --- | --- | --- | --- | --- | --- |
| 30,000 transactions and 15,000 jobs a second | 0.8 s, 1.9 s | 14 MB, 22 MB | 0.2 cores | 660 ms | the run was cut short |
| 3,000 transactions and 45,000 delayed jobs a second, until 1.4 million waited | 4.5 s, **11.8 s** | 24 MB, 271 MB | 0.4 cores | 760 ms | 630 ms |

**So the target of 2 s is missed while a deep backlog is growing.** Each increment then has the new pages of the shelf and up to 128 MiB of jobs, and the later it is the larger it gets. Once the load had ended, the age was 1.2 to 2.7 s.
**The cost to the live p99 is not settled.** The one pair shows a fifth more for transactions, and 966 ms against 608 for saving a job. But the replicas took less processor time with the standby than without (103 and 116 µs an operation), so the machine's noise is at least that large.
The next step is to send only the parts of the snapshot that have changed, or else the log.
