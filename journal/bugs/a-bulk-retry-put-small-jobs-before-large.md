# A bulk retry put small jobs before large ones

Found by a model trying faults that are known from other systems.

## How it showed

Twenty jobs of one concurrency key failed in order, and every other had 100 kB. All the small ones' retries started first.

## Cause

A thousand retries were in flight together, and a large one is screened by the applier first. A look-up on disk, or a queue with room for only the small one, would do the same.

## Fix

A handler proposes its retries in the order in which they came. The log may still refuse one and take the next, so a step of a bulk retry also ends before any concurrency key comes a second time,
and the next begins only once it is saved. One command for many retries would be quicker, but would wait for a raise, and repeat the handler's checks of keys and of room on disk.

## Cost

Each of one key's retries takes a commit. Those jobs took at least as many to fail. Retrying 2,000 jobs on three replicas, in one run each, on four cores of a busy machine:

| concurrency keys | 0.2.0 | with the fix, in the debug build |
| --- | --- | --- |
| none | 0.10 s | 0.16 s |
| 100 | 0.08 s | 0.19 s |
| 1 | 0.09 s | 6.0 s |

## Test

`a_bulk_retry_keeps_the_order_of_large_and_small_jobs`, in `crates/cli/tests/e2e/bulk/copies.rs`.
