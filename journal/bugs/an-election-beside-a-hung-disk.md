# An election beside a hung disk took 3 s

## How it showed

In seed 3008000588, a restored group of three is healed at 8 s, and one replica's log hangs. That one stands for election. The next campaign comes at 11.2 s, and four open transactions miss the 5 s.

## Cause

A candidate asked for votes only when its own was on its disk. Until then its heartbeats told the others to wait, so as not to split the vote, and they did until that disk counted as hung, after 3 s.

## Fix

A candidate asks at once, and keeps the votes that come early uncounted until its own is durable. The voters' syncs then show how quick a majority is *now*. A disk that is still writing is waited for
only while it has taken under three of those, which is what another election would cost. Figures from before the election would not do: in that seed every disk had just been slow.

**Why it is safe.** A request for votes promises nothing. What must be durable is the candidate's vote for itself, before it counts, and with it the log that it spoke of; writes are durable in order.
If it crashes first, it never led that epoch, and may vote in it again. Votes for it are addressed to the run that died. A voter that is asked again compares the logs again.
A vote that is kept back is like one that the network delayed: it is screened again when it is counted, and dropped if its voter has restarted.

## Test

`a_candidate_whose_disk_has_hung_does_not_hold_up_the_election`, which failed before. `a_candidate_asks_for_votes_at_once...` and `a_vote_that_came_early...` hold the rule for safety, with two more below.

## Cost

A hand-over to a replica whose disk hangs just then now costs an election. Heartbeats carry one more figure.

## Attack

The argument was checked by reading against the roll call, generations and rosters, and holds. The first write of a candidate's epoch has its vote, and follows every entry that it spoke of.

Three rules were then broken in turn.

| broken rule | caught by |
| --- | --- |
| early votes count at once | both tests above, and the new `a_candidate_that_dies_before_its_vote_is_written...`, with two leaders of one epoch |
| a voter's restart leaves its early vote | nothing, since another screen dropped the vote in that story. `a_vote_that_came_early...` now gets past that screen, and fails |
| a run takes messages meant for the last | the new `votes_that_were_won_with_unwritten_entries...`, with a committed entry lost |

A throwaway test played 7,500 random schedules on two to five replicas: hand-overs to stalled disks, restarts with and without a witness, old disks, changes of voters, and late or repeated votes.
In them a replica died 24,669 times between voting for itself and writing that. None broke a rule. With early votes counted at once, 11 of 300 did. Hasty replicas were not run.
