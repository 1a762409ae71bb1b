# The shelf, and order by key

A model that wrote none of it read the state's jobs and queues, the sparse archive, the look-ups, the leader's reads, transfers, backups and restores, and then tried what looked weak.

## What broke

Each has a test that failed first. The first four were found by reading.

| fault | cause | change |
| --- | --- | --- |
| Replicas diverged after a reopening: one started a delayed job that another, read from a snapshot, held back | A backup's pages stand before the timers of both clocks, and the reopening reviewed only the wall clock's | It reviews both |
| A job from format 4 with an upper-case UUID read as `not_found`, or was accepted again, alone or in a transaction | Its other ids were asked of the state and then of the disk. Its page could come back in between, and the log checks only one id | The state confirms each miss. That is one more question to the applier, for such keys in upgraded clusters |
| A closed cluster could read its whole shelf into memory: 600 jobs in a test with room for 8 | A page whose first job is lost was read at once, and its kept jobs cannot be shelved again before the reopening. With many queues and random delays, that is most pages | Such reads pause at twice the jobs' share of memory. The list of lost jobs is then incomplete until the reopening |
| Delayed jobs that fell due with no worker took memory without bound | Each gets a row for its concurrency key, which admission had not counted | Near the limit, a queue reads no more timers while it has ready pages. To count the keys at admission would refuse a backlog of reminders that never needs that memory |
| An incremental backup made a chain that could not be restored (seed 3,510,000,261) | Its replica was two entries behind the earlier backup. A page had come back in those, which moves no archive's end | The backup is refused. A restore also stops if a page is missing, which it had not checked |

The simulator's referee for the shelf did not know the cancellation that names its actor, so the seeds with operators failed. It now treats that like the other.

## What held

All runs were debug builds, on eight cores of a busy machine. The first two were made twice, the second time at 488aab5d, after the last fix.

- **The lab:** three replicas with `--backlog-mib 16`, and 92,500 jobs released at once, with repeats and reads. Leaders lost power twice and all replicas twice; a disk filled; one follower was wiped, and one paused. No promise was broken among 125,900 keys.
- **Order on real processes:** 30,000 jobs with 3,000 keys, across three queues and five priorities, with failing attempts, 3,000 cancellations and seven or eight replicas killed. By their fencing tokens, none was out of order, repeated or missing.
- **Restores:** 6,000 random histories with work between any number of restores, which is the new `restored_shelf.rs`; and the other 499 of 500 fresh restoring seeds. Also 6,000 histories against the plain list.
- **Format 4's import,** with a power cut at every write, sync, rename and deletion, and a second during the recovery. The test fails if the sync before a snapshot is taken out. It follows the steps of a start on a disk in memory, so it does not run fjall.

Reading found no page that is freed while a snapshot, a transfer or a backup needs it. The authors' changes to the referees for cost, restores and cancellations, and to the state's property tests, excuse only what pages and limits need.

## What is left

- [A due job on disk can be overtaken within its key.](../bugs/a-due-job-was-overtaken.md) To prevent that, every key would have to wait for every late page.
- By reading: a page that no replica has intact holds up its queue until a restore. Nothing can write it off.
- Nothing here was run with millions of jobs, and neither bound on memory was reached on real processes.
