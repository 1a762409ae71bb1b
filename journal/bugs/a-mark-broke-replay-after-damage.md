# A mark broke the log's replay after damage

## How it showed

In a test of storage, and in no release. A disk that had [given way](an-unseated-replica-hid-its-log.md) was damaged, and started once. At its next start, the whole log was refused: "the log breaks off".

## Cause

Damage clears `has_given_way`, and the next segment's preamble says so. Replay let a preamble differ from the frames before it only in its standing.

## Fix

Replay takes both from the preamble.

## Test

`a_disk_that_has_given_way_says_so_until_it_is_found_to_have_lost_something` now starts twice, and fails without the fix.

## Cost

None.
