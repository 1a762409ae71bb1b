# The shelf on disk, and finding a job that moves

The state cuts waiting jobs into pages, and asks for them back. This entry is about everything outside the state: where pages are kept, how their room comes back, and how a call finds a shelved job.

## Freeing room

The archive of keys frees only whole files, from the front. Pages die in no order, so one job with a long delay would have kept every later file, and 1.75 bytes of filter in memory for every job that had ever passed.
The alternatives below were reasoned about, and not built.

| option | |
| --- | --- |
| delete a file when its last page dies | with random delays, every 64 MiB file has a survivor |
| copy survivors to the end | it must go through the log to keep replicas' bytes equal, so a long delay is paid for again and again |
| a file for each page | 780,000 files at 100 million jobs, and a sync for each at every snapshot |
| **punch a hole for each dead page** | chosen. Nothing is rewritten, and catching up, repair and backups remain copies of ranges |

So the archive gained a *sparse* kind. A page of the shelf is one block, under all its jobs' ids, padded to 4 KiB. The mark has a catalog of the live blocks, at about five bytes each. Its chunks are shared between copies, so taking a mark copies almost nothing.

- **There are two catalogs in memory.** Look-ups go by the *live* one. The index goes by the *retained* one, which also has what died after the last saved snapshot: a restart returns to that snapshot, and keeps the index files. Indexing by the live one is a planted bug, which seed 18 caught.
- **The index sheds dead keys.** Merges drop them, a run with none left is deleted, and one that is mostly dead is written again. In a test, 3,000 blocks pass one that stays, and leave one run with 64 bytes of filter.
- **Each hole is punched whole,** with its dead neighbours, and only if it has grown since the last snapshot.
- **Holes break the chain of checksums,** which told the two sides of a restore apart. An incremental backup could have continued one from the lost cluster, with other jobs under the same pages' numbers. A sparse mark now has a random *history*, which a restore draws afresh.
- **Marks travel in chunks.** In one frame, six million pages would have made catching up impossible.
- **Received pages are tracked exactly.** "Everything up to here" would be wrong when a second fetch is from a peer with an older snapshot, which needs pages that the first had freed.

## A job that moves while it is looked up

A read passes its barrier, misses in memory, and goes to the disk. By then the job may be back in memory, on another page, or finished. Before the shelf, a miss in both places meant `not_found`.
Now the applier judges each such miss against the state, and the call goes through the log again if the job may have moved. It does so only if the shelf was in use at the barrier, so a cluster with no backlog answers exactly as before.

A repeat that finds its job on the shelf still sends a barrier, and so reads the page twice. Answering from the first read is a planted bug: a follower that is behind says `waiting` of a job that has finished.

## What the simulator found

Five of six seeds have a shelf, with one to three jobs to a page. None of the 4,400 seeds of the suite found a fault in the store or the look-ups. They did find these:

| seed | cause |
| --- | --- |
| half of those that restore | the restored snapshot had counters of queues that every replica forgot as it started, so its digest differed from theirs |
| 3000000195, and four more | a leader with the shelf turned off refused every queue that still had a page. Such pages now count against `--backlog-mib` |
| 401 | the checker. It knew that a disk could go back before its witness, but not after, and so destroyed two disks of three |

Seeds caught seven of eight planted bugs, by seed 210. Freeing room when a mark is taken, and not when it is saved, passed all 2,000: the moment between is too short. A test of the store catches it.

## Left as it is

These come from reading, and were not run.

- An index file covers at most 64 GiB of pages. A trickle of year-long delays behind a busy shelf keeps at least one small file open for each 64 GiB that passes.
- A damaged page that is needed to rebuild the index after a restart, and that every peer has freed, costs a rebuild of the replica.
