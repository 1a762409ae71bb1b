# `settle` does not wait for a shard that joined after the backup

A model testing the product suspected this, and another saw it once in a65b1ea3, on real processes. It is open.

## How it shows

The shards `early` and `slow` are in the backup, and `late` joins after it. `slow` is paused while a transaction goes to all three. Once the others have voted, they are paused and `slow` resumes, so it commits. The replica and `early` are killed, and the cluster is restored.
`early` lists the key, no shard is named as silent, and `settle KEY abort` succeeds. `late` resumes, reads the lost cluster's commit, and applies it.

In that run `slow` had committed too, so an operator who looked there would not have aborted. By reading, the same happens where no shard has applied it yet.

## Cause

`settle` waits for `shards_owing_inventories`, and nothing that survives the restore names `late`: a part does not say which other shards its transaction has.

## What would fix it

Each prepare could carry how many shards the cluster had, for the shard to store and list. That changes the protocol, every SDK and what shards store, and was not attempted.
Demanding `--despite-silent-shards` for every such abort would only be a warning, and would switch off the check for the shards that are known.

For now `gavel cluster doubts` repeats the runbook's advice.
