# After a restore, any shard could have a doubt aborted, and liars could keep honest shards out

A model that was checking the limits on shards' lists found both by reading.

## How it showed

A shard that had no part in a transaction listed its key, with a vote of no. The cluster aborted the transaction by itself, although the lost cluster may have committed it. That held for a transaction in the backup too, which the known issue did not say.

Nine tokens that listed false parts used up the room for lists. An honest shard with one part was then refused, and revoking the tokens freed nothing.

## Cause

A part that only a shard's list shows, a *stray*, counted as evidence just as the backup's parts do. And all the room was shared, so enough tokens left none.

## Fix

All from cluster version 6:

- A stray's no proves nothing. Its transaction stays in doubt, where a person sees who said what.
- Each shard has room of its own, which is divided before any lists: 17 parts by default, and for the backup's shards an equal part of 294,000 more.
- Revoking a token discards the lists that it has left unfinished, just as a new process under the shard's name does. An honest shard is asked again.

A finished list is not dropped at a revocation, for [the reason given before](one-token-takes-the-room-for-lists.md#what-is-left). Its parts are doubts, and go when those are settled.
Room for each token, and not for each shard, would have had no bound. Aborting just the part that voted no would have hidden that vote from whoever settles the rest.

## Cost

A transaction from after the backup, which a shard had honestly refused and the lost cluster had yet to abort, now waits for a person. Lists can take one more backlog of memory.

## Tests

`a_no_from_a_shard_that_is_not_known_to_have_had_a_part_aborts_nothing`, which also shows the abort at version 5, and `tokens_that_lie_leave_each_shard_its_own_room_and_revoking_one_frees_what_it_has_not_finished`.
