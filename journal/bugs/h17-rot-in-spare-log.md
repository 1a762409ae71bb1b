# H17: rot in log that the leader no longer needed made it discard its whole disk

## How it showed

Of three replicas, one was emptied, and the leader had a flipped bit in a segment that its snapshot covered. It met that while rebuilding the empty one, stopped, and set all its data aside. Writes stayed refused.

## Cause

Any failure to read an entry back was fatal to the directory, though a start does not even read that segment.

## Fix

If the snapshot covers the segment, the log is trimmed through it, an error is logged, and the follower is treated like any other that is behind the log: it fetches a snapshot.
A segment that a restart would need is still fatal. The simulator does the same.

## Test

`disks::rot_in_log_that_the_snapshot_covers_costs_the_leader_only_that_log` among the end-to-end tests, and `a_rotten_segment_can_be_given_up_only_once_the_snapshot_covers_it` in the log's.

## Cost

The segments before the rotten one go with it, since the log has no gaps.

## Attack

Read for a trim that leaves a gap, or a read that is never answered. There is none. Rot in the segment that holds the snapshot's last entry is still fatal, even before that entry. The original reproduction holds.
