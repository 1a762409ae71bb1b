# A lagging replica called a reopened cluster closed

Found by the simulator, in the first seeds that both remove a shard and restore a backup: 3 of 400 failed. It was not tried on real processes.

## How it showed

A transaction with a new key named a removed shard, and was sent after `reopen` had been applied. It got `key_expired`, which says that it may have run, in place of `invalid`.

## Cause

When screening finds a submission invalid, it checks the key first, by the replica's own state (`crates/core/src/applier/questions.rs`). A replica that had not applied the reopening refused the key, and that answer is final.

## Fix

The replica catches up before it gives that answer, as it does before `forbidden`. Such a call costs one barrier in the log.

## Test

`bulk_changes_and_removals_around_restores_break_none` has such seeds, but only about one in 130 shows it. Seeds 5000000301 and 5000000335 failed just before the fix, and passed with it.
