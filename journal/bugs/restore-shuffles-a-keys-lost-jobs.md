# A restore shuffles the lost jobs of a concurrency key if some were on the shelf

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run restore_shuffles_a_keys_lost_jobs` shows it.

## How it shows

A queue has 2,000 waiting jobs, 100 for each of 20 concurrency keys, and about half are on the shelf. After a restore, `reopen` and `gavel job retry --state lost`, one key's jobs ran as 0, 70 to 99, 39 to 69, and so on.
The case lowers `--backlog-mib` to 8. With the defaults, it takes a backlog of over 128 MiB.

## The promise

[Order by key](../../docs/guides/jobs.md#order-by-key): jobs that share a key start in the order in which they were saved, even from disk. A retry goes to the end of the line, so this is not broken to the letter. But retrying is the runbook's way to resume a backlog, and its order depends on where the jobs happened to be stored.

## Cause

`lose_open_jobs` (`crates/state/src/jobs.rs:235`) ends the jobs in memory, which are a line's first and its newest. `catch_up_with_restores` (`crates/state/src/jobs/shelf/restores.rs:69`) ends the others page by page, and pages are not read in any one line's order.
Dead letters are listed and retried in the order of their ending.

The bulk retry has a disorder of its own, since it sends its requests together. In one run of three, it moved one job of a list that was in order, although all had the same size. The case cannot always pass until that is mended too.

## Control

With the same jobs all in memory, the list is in order.

## Fix

The restore itself now loses the jobs on the shelf, [together with those in memory](lost-jobs-on-the-shelf-are-in-no-list.md). It reads the pages once to learn each job's place, sorts the places, and reads the pages again to write the records.
The order is that of saving, except that one key's jobs swap places so as to stand as in its line. That was wrong in memory too, wherever delays had changed a key's order.

Sorting by key first would have been simpler. But a bulk retry sends no two jobs of one key together, so it would then have gone one job at a time. In the order of saving, the pages that are needed together are those of one sweep, and fit a small cache.

The bulk retry's own disorder had been mended already (`independent_retries`).

Tests: the case above, and `crates/state/src/tests/restored_order.rs`.

## Tried and undone

For [jobs that are found to be lost only at the reopening](../../docs/known-issues/late-losses-are-out-of-order.md), `journal/unmerged/late-losses-in-order.patch` holds each job that has a key until no page is ahead of it in its line. That gave the right order.
But a model that attacked it found a hang, in 3 runs of 3. With a key over two queues and one long job running, the awaited page was refused for want of memory, while the other queue's shelf was read in and held. 400 of 4,000 jobs were lost, no held job was released, and new jobs got 429.
That is worse than the disorder. A next try must bound what is held, and pass the case in `journal/unmerged/running-job-stalls-the-reopening.patch`.

Requiring `--now` closed it for an hour, and [was undone](../decisions/now-is-no-second-clock.md).
