# `settle` does not wait for a shard that joined after the backup

A model testing the product suspected this, and another saw it once in a65b1ea3, on real processes.

## How it shows

The shards `early` and `slow` are in the backup, and `late` joins after it. `slow` is paused while a transaction goes to all three. Once the others have voted, they are paused and `slow` resumes, so it commits. The replica and `early` are killed, and the cluster is restored.
`early` lists the key, no shard is named as silent, and `settle KEY abort` succeeds. `late` resumes, reads the lost cluster's commit, and applies it.

In that run `slow` had committed too, so an operator who looked there would not have aborted. By reading, the same happens where no shard has applied it yet.

## Cause

`settle` waits for `shards_owing_inventories`, and nothing that survives the restore names `late`: a part does not say which other shards its transaction has.

## Fix

Each delivery carries how many shards the cluster has. A new field would have changed the protocol, every SDK and what shards store, so the count goes in the spare bits of `issued_at_ms`, which 0.2.0's shards already save and repeat.
The restored cluster aborts no such doubt until as many shards have returned as the highest count (`crates/state/src/shards/census.rs`).

Only a shard that brings a count is counted. Otherwise a new shard, or a later one that never had a part, could stand in for the one that is missing.

## Cost

If a shard joined after the backup and never had a part, such aborts need `--despite-silent-shards`. So they do if a shard lies about the count. The backup must be of cluster version 6, and a shard on 0.1.0's SDK brings no count.

## Tests

`settle_misses_a_shard_that_joined_after_the_backup` needs no race, since it is the abort's success that is wrong. See also `a_stray_is_not_aborted_until_the_shards_that_joined_after_the_backup_have_returned`.

A model attacking the fix found that a restore from the restored cluster's own backup forgot that a shard was missing. The gap now carries over: `second_restore_forgets_a_missing_shard`. By reading, a shard that joined after that second backup can still stand in for it.
