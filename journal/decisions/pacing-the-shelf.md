# Pacing the shelf

Transactions should not notice that jobs are being shelved, or that a backlog drains. In the first runs they did.

## The first runs

Commit 65ee18fd, one run each, on a quiet 32-core machine whose one disk all the replicas shared. Every history was checked. None broke a promise or had an election.

```sh
scripts/benchmark deep-due --seconds 98
scripts/benchmark deep-unserved deepest --seconds 12
```

| | `deep-due` | `deep-unserved` | `deepest` |
| --- | --: | --: | --: |
| replicas; jobs offered a second | 5; 100,000 | 5; 100,000 | 3; 200,000 |
| jobs | 10,003,761 | 1,409,270 | 2,801,613 |
| tries refused | **8.3 million** | 0 | 0 |
| drained a second | **123,000** | 387,000 | 585,000 |
| transactions' p50 / p99 in ms, while it filled | **478 / 38,985** | 10 / 172 | 7.4 / 168 |
| while it waited | 5.2 / 464 | 4.6 / 17 | 2.4 / 8.1 |
| while it drained | 99 / 347 | 41 / 105 | 68 / 152 |
| reading a waiting job, p50 / p99 | 114 / 679 | 4.6 / 114 | 3.3 / 134 |
| a replica's peak memory, MiB | 1,674 | 1,394 | 943 |
| a restarted replica served after | | | 1.4 s |

**The full-size run was overloaded from about its tenth second.** Each replica wrote 23 GB, which is 2.3 kB for each job of 435 bytes, and together they averaged about 600 MB/s.
The same load ran for 14 s without a refusal, no thread averaged half a core, and commits took 42 ms instead of 5. So the shared disk is the likely limit. That is an inference: the disk was not measured alone.
A job is written three times, as it is logged, shelved and logged again. The jobs in memory are also in every snapshot.

## Two changes

Neither of the short runs was overloaded, and yet both had p99s over 100 ms.

**Sweeps.** A sweep added 1,024 steps, or about a millisecond, to every entry, and entries come about every millisecond. So applying fell behind until the sweep ended. It now adds 128, besides twice what has arrived.

**The window.** The leader kept 4 MiB of pages, or 256, between its disk and its state. That is 32,000 small jobs, and whatever else entered the log queued behind them.
A small fixed window could never catch up under a heavy load, whose commits are slow. So the window is 1 MiB, plus as much as other work logged during a page's journey, and a page of small jobs counts for up to three times its size.

Both causes were found by reading, from the waits at each stage. Four runs on four busy cores could not tell the builds apart: p99 while filling was 2,814 and 157 ms before the changes, and 10,900 and 73 ms after.

## The disk, measured

After those changes, orders' p99 was still 12.3 s while `deep-due` filled. We sampled every thread's writes and the log's syncs each 6 s, through four fills of 54 s at c9aaa921, on a quiet 32-core machine.

| at 100,000 jobs a second | log | shelf | snapshots | index | the device, for all five replicas | a sync | a commit |
| --- | --: | --: | --: | --: | --: | --: | --: |
| while the disk kept up, MB a second | 63 | 54 to 64 | 10 to 16 | up to 6 | 650 to 830 | about 1 ms | 3 to 5 ms |
| while it did not | 40 to 48 | 43 to 50 | 8 to 12 | up to 7 | 480 to 533 | 31 to 68 ms | 124 to 168 ms |

The slow spells began after 18 to 48 s, in three fills of four, and lasted from a few seconds to over 30. No thread was full.
**Five plain writers, with nothing else running, met the same limit:** 2,918 and 3,108 MiB a second for 4 s, then 768, 454, 432, 416 and 448, and then 1,088 to 2,794.
So the virtual disk has a large cache in front of about 450 MiB a second. The payloads are random, and writing them twice on five replicas is 435 MB a second by itself. **No pacing can meet this row on that disk.**

| tried, once each | |
| --- | --- |
| dropping the shelf's pages from the page cache after each sync | the same slow spells |
| that, with `--log-mib 256`, so that the log writes over itself sooner | no slow spell in 54 s. It may be chance, and a short log sends laggards to snapshots, so the default stayed |

Smaller snapshots would save a tenth at most. Pages that point into the log would halve the writes, but one long delay would then keep a whole segment. Neither was built.

## Three more changes

**None of them has been timed on a quiet cluster.** Each has a test that fails without it.

**Jobs and transactions take turns at the gateway.** Commits of 170 ms do not explain waits of 12 s. By the code, one token's writes shared a line, so orders were shed with the jobs, and waited for their retries.

**A page whose jobs are all due moves to the ready lane unread,** unless some have concurrency keys or have failed. In the state alone (`backlog one-instant 10000`, one run), each of ten million jobs was shelved 1.24 times, against 1.95.
The price: pages of random delays that are all overdue overlap in the order of arrival, so their queue must read many before it starts one.

**A queue's running jobs limit its reads.** The outside check gave 1,200 slots to a queue of 0.5 MiB jobs. They all started, and every other queue was refused for 22 s. The leader now holds such a queue's pages back once jobs take half of `backlog-mib`.

## The other measurements

One run each, of a lightly optimised build, with three replicas and their callers on four cores of a busy machine. Files were in the page cache. [The lab's guide](../../docs/internals/lab.md#the-benchmarks) has the commands.

| | |
| --- | --- |
| a replica that had 10 million keys, and missed as many | fetched 338 MB of keys and a snapshot of 4.9 MB, and served after 2.7 s |
| a backup of 10 million keys, and a second after as many more | 350.2 and 350.1 MB. Restoring both took 5.0 s |
| with 10 million jobs waiting, p50 in memory and on the shelf | a read takes 1.2 and 1.1 ms, and a cancellation 2.3 and 3.2 |
| the same | 128 bytes of disk for a 16-byte job, 578 MiB at the leader's peak, and 0.6 s for a restart |
| 100 flipped bits among a million keys | every page was fetched within 1.4 s, with no rebuild. 200 keys were read back, all rightly |
