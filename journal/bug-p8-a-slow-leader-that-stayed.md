# P8: a leader that was starved, or slow from its election, stayed for 30 s

## How it showed

A follower on a link of 8 Mbit/s won an election, and led for 30.4 s. A leader that ran for 5 ms between pauses of 0.9 s led for 35 s.

## Cause

Every new leader was given 30 s, in case leading was what made it slow. And a leader's second of being found slow was counted in time that it ran.

## Fix

Only a leader that relieved a slow one gets the 30 s. Any other hands over after a second of running while it is found slow, or three with its pauses.
So if the successor is slow too, it still stays for 30 s: that cannot be told from a load that would make any leader slow. That is a known issue, with no test.

## Test

`a_leader_that_is_slow_from_its_election_hands_over_within_seconds` and `a_leader_that_hardly_runs_hands_over_within_seconds`. On real processes they led for 1.8 s and 4.7 s.

## Cost

One needless hand-over after an election, if the load makes any leader slow.

## Attack

Both original scripts hold. A slow leader tries to hand over every 200 ms, and appends nothing in between, so longer round trips were simulated, ten times each.
With 120 to 900 ms to the leader alone, it always handed over, and commits paused for 0.53 s at most. With up to 400 ms between the others too, they paused for up to 2.8 s, in up to four epochs. That was left as it is.
A hand-over that could never succeed would stop commits for as long as the leader was found slow, but no fault was found that causes one.
