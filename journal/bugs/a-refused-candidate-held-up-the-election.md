# A refused candidate held up the election

Seed 4000000061 had no leader for 5 s, with two sound replicas of three. Elections had not changed since 0.3.0: other changes had redrawn the seed.
The first guess, from reading, was the wait for disks. That wait ended after 1.7 s, as it should. A line for each replica's timer at each heartbeat showed the cause.

## Cause

| replica | log | disk | failed campaigns |
| --- | --- | --- | --: |
| 0 | 151 entries | sound | 1, since it had restarted |
| 1 | 137 | hung | 4 |
| 2 | 155 | sound | 6 |

Only 2 could win. But a pre-vote needs no disk, so 1 granted each of 0's, and 0 opened terms 8 to 11, waiting for a vote that 1 could never store.
Replica 2 refused each request. Yet every new term restarted its wait, which after six failures is 0.8 to 2.4 s. It had 0.3, 2.1, 0.4 and 1.1 s left when that happened.

Raft restarts the timer only when a vote is granted. Ours restarted it whenever the term, the vote or the leader changed.

## Fix

| option | verdict |
| --- | --- |
| a replica whose disk has stalled grants no pre-vote | not tried. It mends this trigger only, and a majority may need a slow disk's vote |
| a replica that refuses stands at once | not tried. It would spoil elections that the candidate wins without it, and those are dear on slow disks and full networks |
| **a new term in which it has not voted leaves its wait as it was, but gives the rival 150 ms** | chosen. Until two campaigns have failed, the new wait is the shorter anyway, so an ordinary failover is as it was |

`a_candidate_that_is_refused_cannot_keep_the_better_log_from_standing` fails without the fix, and needs no seed.
