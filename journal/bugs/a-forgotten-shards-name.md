# A transaction named the shard that had taken a forgotten one's place

## How it showed

By reading [the fix for S11](s11-shards-for-ever.md), and then in a test. A transaction on `s-0` and `s-1` was recorded, for good, as one on `newcomer` and `s-1`.

## Cause

A part knows its shard by its place in the table. A shard made way once its own parts were finished, although a transaction that it had applied might still wait for another shard.

## Fix

The state counts each shard's parts in open transactions, finished or not, and forgets no shard that has one. That goes for one which has never had a delivery too, since a restore can leave a transaction that names it.

## Test

`a_shard_keeps_its_place_while_a_transaction_that_it_has_applied_waits_for_another`, in `crates/core/src/state/tests/names.rs`, failed before the fix. The case after a restore has no test.

## Cost

A retired shard keeps its place for as long as such a transaction is open. The count is rebuilt from a snapshot, so no format changes.
