# S11: shards' names were unbounded, and kept for good

## How it showed

A token for `s-*` registered a million shards. After it was revoked and every replica restarted, each still held 650 MiB or more, and copied every row once a second.

## Cause

`open_shard` added a row for any new name, and nothing removed one.

## Fix

There are at most 16,384 shards. A bare limit would let one flood keep new shards out for good. So when the table is full, a new name takes the row of a shard that has never had a delivery, and has
not been claimed for ten minutes. Such a row holds nothing that matters. If its process is alive, it is challenged, and joins again as new. The ten minutes keep shards from displacing each other in a loop.

## Test

`there_are_only_so_many_shards_and_one_that_never_had_work_gives_up_its_place`, in `crates/core/src/state/tests/names.rs`, which failed before the fix.

## Cost

Shards that have had work still stay for good, so somebody with both a shard's token for many names and a client's token can fill the table.

## Attack

Both original scripts hold. The one that times writes first failed, with 20% of its time in writes over 40 ms, while the machine's load rose to 380; the second run had 0%.

Shards that have had work stay, and no fix was tried. Their rows are what shows that a disk has gone back, so only a person could say that one may go, and there is no command for that. It is now a known issue, with a test.
