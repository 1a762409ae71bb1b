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
