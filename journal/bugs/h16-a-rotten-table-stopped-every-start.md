# H16: a rotten table of keys that a compaction met stopped the replica at every start

## How it showed

With one bit flipped in a table, 12 starts of 12 ended in "Poisoned", and nothing was set aside.

## Cause

The engine's compactor swallows its error and poisons the database. A full disk does that too, so it could not be called damage, and the next start ran the same compaction.

## Fix

The store [runs its compactions itself](h3-expired-keys-stayed-on-disk.md), and so gets the real error. A bad checksum is damage, and the replica is rebuilt. A full disk is not.

## Test

`rot_that_a_merge_meets_is_damage`, in the key store's tests.

## Cost

None.

## Attack

Read: a sweep and a writer's own merge pass their errors on in the same way, and a record that cannot be decoded is kept. The original reproduction holds. Nothing was found.
