# After a restore, one shard's list got every transaction refused for good

## How it showed

By reading, and then in a unit test. A cluster that has ever been restored asks each new shard for its list. One list of 1,048,576 parts fills the default backlog, and then every transaction was `overloaded`.
Revoking the shard's token changed nothing. Neither did settling its doubts, since nobody was left to acknowledge the decisions.

## Cause

Listed parts, and the rows that are made of them, counted against `--backlog-mib` without having passed its rule that no shard may hold more than a share.

## Fix

They have [a bound of their own](inventories-without-bound.md), so admission now leaves them out. Decisions that the shard owes still count against that shard.

## Test

`what_a_shard_has_listed_and_left_takes_no_room_from_new_transactions` in `crates/core/src/state/tests/bounds.rs` failed before the fix. It has a list that is unfinished, one in doubt, and one that is settled. It was not shown on real processes.

## Cost

After a restore, transactions and lists can take four backlogs, where they took three. `gavel_backlog_bytes` still counts both.

## Attack

By reading. A listed part's row keeps its size through a verdict and a second restore, so the count that admission leaves out stays true. [The bound on lists](one-token-takes-the-room-for-lists.md) counted too little, which is fixed.
