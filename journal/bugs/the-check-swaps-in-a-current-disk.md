# The promise check could take a shard's current disk for its old one

## How it showed

On a starved machine, `members` at seed 2801 reported that safety was broken: a shard was not quarantined on its old disk, then stopped on its own, and 43 reads found work unfinished.

## Cause

The shard is paused while its disk is copied, and is given the copy 2 s after that began. This copy took 5 s, so the shard was killed as it woke, and the copy lacked nothing.
The cluster rightly accepted it, and the shard worked on it for 10 s. The disk that it then got back was 1,078 deliveries behind, and was rightly quarantined.

## Fix

The shard works on for at least 1 s after the copy. A run that keeps its timetable is unchanged, and so are the checks. Nobody else has reviewed this yet.

A replica's rollback can be as fresh. That raises no alarm, but it is a milder fault than was planned, and the check does not notice.

## Test

`promises/tests/test_faults.py` fails without the fix. The same run was repeated once, on six cores, and broke no promise.

## Cost

None.
