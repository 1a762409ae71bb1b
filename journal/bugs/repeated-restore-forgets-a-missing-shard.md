# A repeated restore forgets how many shards there were

The simulator found it, as "all work must finish" in seeds 3000000346, 3000000041 and 7000000255. Each restores twice.

## How it shows

`settle` [counts the shards](settle-misses-a-shard-that-joined-after-the-backup.md) that joined after the backup, by a number in their last deliveries. After a second restore from a backup that lacks some shard:

- If all have lost the number, nobody is awaited, and `settle` aborts what a missing shard may still commit.
- If only some have, those are not counted as returned, and `settle` refuses for ever without `--despite-silent-shards`. The seeds showed this.

## Cause

A shard set `issued_at_ms` to 0 when the first restored cluster asked for its inventory. That cluster's own deliveries also left the missing shards out of their count.

## Fix

Only the delivery's number goes back to 0, in Rust's SDK, Go's and the adapter. No release compares the time beside a number of 0. A restored cluster's count includes the shards that it still misses.

Shards on 0.2.0's SDK still forget the count. A model that attacked the fix found that a new shard can stand in for a missing one, since a count names nobody. From cluster version 7, [prepares name their shards](../decisions/prepares-name-their-shards.md) instead.

## Wrong guess

ea7f70af took the seeds for a late shard that never had a part. That case is real, and needs the option by design, but these shards had had parts.

## Test

`repeated_restore_forgets_a_missing_shard`, and the seeds above in `seeds_that_once_failed`.
