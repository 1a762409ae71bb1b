# W6: two timed keys shared a digest

## How it showed

`016f5e66-e800-73ed-802b-74354a0f69ba` and `016f5e66-e800-72aa-8c72-029ebff2deee` were found in 39 s of searching. Once the first job had run, the second key read `succeeded`, and its job was a
`duplicate` that never ran. Cancelling one cancelled the other. After a restore, two such keys also shared a verdict.

## Cause

A `KeyId` had 16 bytes. In a key that carries its time, a marker and the time took seven of them, which left 71 bits of hash: about 2^36 tries for a pair.

## Fix

A `KeyId` has 24 bytes. A timed key keeps 135 bits of hash, where any other key used to have 126, so a pair takes about 2^67 tries. Putting the key's text in the fingerprint would have been smaller,
but reads and cancellations have no fingerprint.

## Test

`two_keys_that_were_searched_out_to_collide_are_told_apart`, in `crates/core/src/state/tests/keys.rs`, uses the real pair, and fails with 16 bytes.

## Cost

Eight bytes more for each key, in the log, in memory and on disk. The disk's and the replicas' formats changed.

## Attack

The original script holds. Nothing else was tried.
