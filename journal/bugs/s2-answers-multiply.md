# S2: small reads built gigabytes of answers

## How it showed

4,000 reads that waited on one transaction with 64 long votes took 1,050 MiB in one step of the core. So did 50,000 reads of one with 64 long job keys.

## Cause

Each waiter got a deep copy of the status, and the allowance for large answers was tested only afterwards. `Status::bytes` also left out job keys, shards' names and errors.

## Fix

`Status::bytes` counts those. The handler asks for a status's size before it builds it, and builds at most 64 MiB for the frames that are waiting, of which one link gets as much as is still free. Beyond that the answer is `outcome_unknown`, which the SDKs retry with backoff. The copies of a job's status share its payload and result, so they are not limited here.

## Test

`the_answers_to_many_reads_of_one_large_transaction_are_not_all_built` in `crates/core/src/handler/tests.rs` fails with the check taken out. The original cases now grow by 82 and 156 MiB, and by 47 MiB whether 2,000 wait or 4,000.

## Cost

When more than about 130 callers on one gateway wait for the largest possible transaction, the rest must ask again.

## Attack

Both original cases hold. Memory stayed bounded under 80,000 reads of a failed job of 1 MB, but they [held up every write](reads-hold-up-writes.md).
