# P8: a leader that was starved, or slow from its election, stayed for 30 s

## How it showed

A follower on a link of 8 Mbit/s won an election, and led for 30.4 s. A leader that ran for 5 ms between pauses of 0.9 s led for 35 s.

## Cause

Every new leader was given 30 s, in case leading was what made it slow. And a leader's second of being found slow was counted in time that it ran.

## Fix

Only a leader that relieved a slow one gets the 30 s. Any other hands over after a second of running while it is found slow, or three with its pauses.
A successor that is slow too gets only 3 s if its predecessor is still found slow as a follower, or is gone, since nothing then suggests that leading was the cause. Heartbeats say who is found slow, because a slow replica cannot measure that,
and so it does not hand back either. It goes round only if each leader stays slow for over 3 s after it has handed over.

**What is left.** If the predecessor recovers just as it hands over, a slow successor stays for 30 s. The replicas see the same as under a load that would slow any leader, where hand-overs only add pauses.

A back-off was built and run: 3 s for the first successor, and 30 s for the next. The marked test then passes, and `the_leadership_does_not_go_round...` fails, as one of them must, since they are the same run.
Where whoever led was slowed, it handed over at 1.2, 4.2 and 34 s, against 1.2 and 31 s. It was not kept: it needs that test eased, and the bug comes back with one more slow leader.

## Test

`a_leader_that_is_slow_from_its_election_hands_over_within_seconds` and `a_leader_that_hardly_runs_hands_over_within_seconds`. On real processes they led for 1.8 s and 4.7 s.
Each `a_slow_successor_hands_over_too...` failed before its fix. The `known_issue_` after them and `the_leadership_does_not_go_round...` tell one story, with the two opposite demands.

## Cost

One needless hand-over after an election, if the load makes any leader slow.

## Attack

Both original scripts hold. A slow leader tries to hand over every 200 ms, and appends nothing in between, so longer round trips were simulated, ten times each.
With 120 to 900 ms to the leader alone, it always handed over, and commits paused for 0.53 s at most. With up to 400 ms between the others too, they paused for up to 2.8 s, in up to four epochs. That was left as it is.
A hand-over that could never succeed would stop commits for as long as the leader was found slow, but no fault was found that causes one.

**The successor's 3 s have a cost.** In the simulator, whichever of five led was slowed by 20 ms, and recovered some time after it had handed over. If that took up to 2.5 s, a minute had 2 hand-overs. With 3.5, 5 and 10 s it had 20, 19 and 11.
No request failed, and the longest took 0.20 s, against 0.13 s. It was left so: to wait longer would keep a successor that is really slow, which is this bug.

The rule for a dead predecessor was read, and both scripts still hold. A predecessor that is only out of touch for a moment counts as gone too, which can cost one more hand-over.

## The slow successor, again

`journal/unmerged/slow-successor.patch` replaces a slow successor once before it blames the load. It stays out: the marked test and `the_leadership_does_not_go_round...` are the same run with opposite demands, so no fix passes both, and the patch eases the second.
