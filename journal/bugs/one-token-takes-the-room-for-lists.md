# After a restore, one token could use up the room for lists

## How it showed

In [the attack on that room](inventories-without-bound.md#attack). A token for several names listed false parts until it was full. An honest shard that had parts then stopped, with `overloaded`.

## Cause

The room went to whoever came first. A share for each name is no use, since one token can have 16,384 names.
Also, a part counted as 512 bytes while it was only listed, and as up to 912 once it was adopted. So lists that were finished last could pass the bound by three quarters.

## Fix

The replica marks each list with its token's id. A token's lists may take twice the room that is still free, which is how the backlog is shared, so one that lies leaves a third.
That is about 1,180,000 parts for the first token, which is more than a default backlog can have had open, and 390,000 for the next. A part counts as 912 bytes from the start, and open transactions no longer count.
A list that is discarded counts against nobody. A cluster with no tokens has only the bound on all lists.

## Test

`a_token_for_many_names_can_list_a_whole_backlog_and_leaves_room_for_other_tokens` fails with the share taken out. `a_part_counts_once_against_the_latest_token…` fails if a discarded list still counts,
and `a_list_of_parts_is_marked_with_its_token` if the replica does not mark it. It was not shown on real processes.

`shards_can_list_only_so_many_parts_between_them` has the new count of parts, which is lower. Its assertions are otherwise the same.

## Cost

A list in the log, and a shard's row in a snapshot, have one more field. All lists together hold 1,770,000 parts at a time, where they held 3,150,000.

## What is left

Several tokens that all lie can still use the room up, and revoking them frees none: `known_issue_many_tokens_that_lie_can_use_up_the_room_for_lists`. Two ways were weighed, and neither was built.

- *Drop what a revoked token has listed.* Honest tokens are revoked too, whenever they are replaced, and a part that is dropped never gets its decision.
  The shard would have to list again, but a list resets its numbers, which is safe only behind the fence of a restore.
- *Keep it, and stop counting it.* A machine that is given each new token could then fill every replica's memory.

## Attack

Read. No way was found for one token to shed its count and keep its parts: a discarded list frees both, and a shard that an open transaction names is not forgotten. The bound's test is as strict as before.
The known issue's test now fills the room with real lists, where it set a counter.

That was [fixed later](lying-shards-after-a-restore.md).
