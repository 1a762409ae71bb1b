# P6: a follower that could not send to the leader said that it was ready

## How it showed

Only its connection to the leader was blocked. It held a write for 6.3 s, and its gateway's workers lost their jobs.

## Cause

It gave up only once it trailed the others, and it went on getting entries until the leader's 32 appends in flight were used up.

## Fix

It also gives up when it has been out of touch with a living leader for 1.2 s.

## Test

`a_follower_that_the_leader_cannot_hear_stops_serving_although_it_gets_the_entries`. On real processes the write was held for 1.1 s, and the worker kept its job.

## Cost

None.

## Attack

Both original scripts hold. Nothing else was run.
