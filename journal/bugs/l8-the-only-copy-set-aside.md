# L8: the last replica set aside the only copy

## How it showed

Three replicas were cut down to one, and a bit of its snapshot was flipped. It moved everything to `damaged`, which the runbook says may be deleted, and waited on an empty directory to be rebuilt from nobody.

## Cause

Whether there was anybody to be rebuilt from went by the length of `--peers`. The log knows better, but may be what is damaged.

## Fix

Whenever the roster changes, the replica notes beside its log, in the empty file `indispensable`, whether the other voters are too few to rebuild it. The note is durable before the roster is.
With it, damage stops the replica, and nothing is moved.

## Test

`the_last_replica_of_a_group_that_has_shrunk_leaves_its_damaged_data_in_place`, in `crates/cli/tests/e2e/members.rs`.

## Cost

One of two voters also stops for a person now. It could not have been admitted again without one.

## Attack

Read: the note is written before the roster, and at every start. With the note ignored, the test fails. Nothing was found.
