# A replica that was behind refused a sound `add`

## How it showed

A member was removed while a follower was paused. Asked at once to add another at that address, the follower answered `invalid`: the address was the removed one's.

## Cause

[H15](h15-a-newcomer-that-never-came.md)'s fix checks an addition before it greets the newcomer, and did so on whatever the replica had applied. Before, only the log refused.

## Fix

A replica that would refuse first catches up, as for a read, and checks again.

## Test

`a_replica_that_is_behind_does_not_refuse_an_address_that_has_been_freed`. It is a race, which the old code lost in 6 of 11 runs.

## Cost

Such a refusal waits for one commit.
