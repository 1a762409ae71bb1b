# After a restore, shards' lists of parts had no bound

## How it showed

By reading. A cluster that has ever been restored asks each new shard for its inventory, which may have 1,048,576 parts. A token whose name ends in `*` could send one for each of 16,384 names, into every replica's state.

## Cause

Listed parts counted as backlog, which refused transactions, but nothing refused more parts.

## Fix

The state refuses a list's parts once transactions, lists and verdicts take three backlogs. Honest shards need two: the backup's, and the lost cluster's. The shard stops with `overloaded`. An empty list is always taken, so new shards can still join.

## Test

`shards_can_list_only_so_many_parts_between_them` in `crates/core/src/state/tests/bounds.rs` fails with the check taken out. The growth was not shown on real processes.

## Cost

A cluster that is restored with under a third of its old `--backlog-mib` may have to be given more.

## Attack

By reading and in unit tests. Within the bound, one list still [got every transaction refused](a-list-fills-the-backlog.md), which is fixed.
One name cannot fill the room for lists alone, but a token for several can, and revoking it frees nothing. Each token [now has a share](one-token-takes-the-room-for-lists.md).
Nothing tells a false list from a true one, and an equal share for each of 16,384 names would be too small for an honest shard.
