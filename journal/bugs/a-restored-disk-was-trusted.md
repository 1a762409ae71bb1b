# A restored replica with `--trust-disk` chose its first epoch by its own clock

## How it showed

The first replica of a restored group of three was started twice with `--trust-disk`, before the others. The first time it waited for them. The second time it led alone, and opened its first epoch.
Under a slow clock that epoch can be [too low for the shards](h9-restores-and-fast-clocks.md).

## Cause

The flag is not followed for a disk that has never held an entry. But the first start makes the log continue from the restored snapshot, and then it no longer looked empty.

## Fix

Nor is the flag followed while the log ends at a snapshot that is as a restore left it. `gavel cluster trust-disk` still is: it is how an operator does without the other replicas, and so without their clocks.

## Test

`a_restored_disk_is_not_trusted_until_it_has_opened_an_epoch_however_often_it_is_started` failed before the fix. The real replica now waits at both starts.

## Cost

None but that wait, which its first start already had.
