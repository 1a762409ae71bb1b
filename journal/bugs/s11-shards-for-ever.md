# S11: shards' names were unbounded, and kept for good

## How it showed

A token for `s-*` registered a million shards. After it was revoked and every replica restarted, each still held 650 MiB or more, and copied every row once a second.

## Cause

`open_shard` added a row for any new name, and nothing removed one.

## Fix

There are at most 16,384 shards. A bare limit would let one flood keep new shards out for good. So when the table is full, a new name takes the row of a shard that has never had a delivery, and has
not been claimed for ten minutes. Such a row holds nothing that matters. If its process is alive, it is challenged, and joins again as new. The ten minutes keep shards from displacing each other in a loop.

A shard that has had work makes way too, after 30 days without a claim or a report, if no open transaction names it (`state/shards/forgetting.rs`). One that is merely idle is challenged after a day, and so stays.

Its row is what shows that a disk has gone back, so its last number is kept, under one of 2^20 hashes of its name. Names that share a hash keep the highest. An unknown name starts from that number, by the usual rules.
No disk of that name can be past it, so one that has reached it is the latest. One that is short of it is refused until a person accepts the loss, and then skips to it. So no number is issued twice, and no old disk is believed.

## Test

`there_are_only_so_many_shards_and_one_that_never_had_work_gives_up_its_place`, in `crates/core/src/state/tests/names.rs`, which failed before the fix. So did the three that follow it, for shards that have had work.

## Cost

A new or intact shard whose name shares a hash with a busier, forgotten one needs `--accept-data-loss` once: at most one name in 64 after 16,384 have been forgotten. No bounded memory can tell every name from every other.
A shard that is owed a decision keeps its place, so somebody with both a shard's token for many names and a client's token can still fill the table. Starting an empty shard under such a name, with `--accept-data-loss`, ends its work.
So does one that has not said what it holds since a restore, even if it had retired long before, and the remedy is the same.

## Attack

Both original scripts hold. The one that times writes first failed, with 20% of its time in writes over 40 ms, while the machine's load rose to 380; the second run had 0%.

Forgetting was read by somebody else: old disks, shared hashes, restores, the PostgreSQL shard's counted position, late reports, and snapshots. No way was found to have an old disk believed, or a number issued twice.
But [a transaction could come to name the wrong shard](a-forgotten-shards-name.md).
