# A removed shard counted as unused only on some replicas

[The audit](../decisions/auditing-the-state.md) found this in its first run, on random removals and restores.

## How it showed

The index of unused shards differed from the one that a snapshot gave. With all 16,384 places taken, a replica that had loaded a snapshot could have given a new shard that place, and the others not.

## Cause

A shard that owes its inventory is not unused. Removing it drops the inventory, and did not look at the index again.

## Fix

From cluster version 6 the removal does, and so does the raise, for every shard.

## Test

`a_shard_that_is_removed_before_its_inventory_is_as_unused_as_a_snapshot_has_it`. The failure was seen in `in_any_order_no_decision_changes_and_only_listed_parts_are_written_off`.
