# Replicas that were cut off from a living leader were slow to replace it

## How it showed

In the simulator's seed 1359, a leader reached one healthy follower and one with a hung disk. It stepped down after 1.3 s, as it should, and the three healthy replicas had no leader 3.7 s later.

## Cause

Each campaign that fails doubles the wait for the next, up to 2.4 s, in case elections are slow. The two that had lost the leader campaigned in vain while the third still followed it.
They then had the longest waits, and the hung disk cost them more than one.

## Fix

A campaign does not lengthen the wait while others are known to follow a leader that this replica cannot reach.

## Test

`a_replica_that_was_long_cut_off_from_the_leader_is_quick_to_replace_it`. Without the fix the election took 1,290 ms.

## Cost

Such a replica asks for pre-votes ten times a second for as long as it is cut off.
