# P7: an election that needed one slow disk took 20 s and more

## How it showed

Of five, one was dead and one had syncs of 600 ms. When the leader was killed, 12 runs of 16 took over 5 s.

## Cause

An election was given 100 ms, whatever the disks did. The two quick replicas both stood, split the vote, and gave up before the slow one had answered.

## Fix

Nobody campaigns while the election is waiting for a disk: its own, [a candidate's](an-election-beside-a-hung-disk.md), or, once votes have been asked for, one that every majority needs. Heartbeats say who is writing now. Stretching the timeout by the disks' *past* delay would have gone on
delaying elections after they had recovered. When the wait ends, a quick disk's turn comes first. Without that the slow replica sometimes won, and had to hand over, which took 5.3 s in all.
And one that is asked for a pre-vote puts off or gives up its own, so that two do not stand together.
The first campaign does not wait for a voter's disk, and nor does a pre-vote, so the slow replica's vote shares a sync with the writes that it has in hand.

There could be a fifth sync. Requests were held for only two, so they could be refused just before the epoch opened. Their retries then missed its next sync. Until an epoch has opened, they are now held for three.

| longest gap in 40 simulated runs, with even syncs of | 1.1 s | 1.2 s | 1.4 s |
| --- | --- | --- | --- |
| held for two | 5.6 s | 6.2 s | 6.8 s |
| held for three | 4.6 s | 5.0 s | 5.4 s |

**What is left.** The write in hand, the vote, the opening entry and the first request each wait for the slow disk in turn: three to four syncs.
The first cannot be called back, and Raft needs the vote to be durable before there is a leader to send an entry. So three is the least in the worst case, and over 1.67 s a sync Raft cannot keep the 5 s.
The last two could be one only if handlers sent requests before they had applied the opening entry. That is what tells them which of their earlier ones to send again, and so keeps each from taking effect twice. It was not tried.
Since commits [wait for no third sync](h6-slow-disks-all-round.md#calls-still-waited-over-5-s), the promise check's `one_slow_disk` has waited 2.2 and 2.8 s, on seed 2704.

## Test

`an_election_that_needs_a_slow_disk_waits_for_it`, `an_election_waits_for_four_slow_syncs_and_no_fifth`, and the `known_issue_` beside them. On real processes, writes resumed after 2.2 to 2.8 s.

## Cost

Where a majority's writes take over 20 ms, a failover can wait up to 150 ms more, and a sync. If an election among slow disks fails, errors come one sync later than they did.

## Attack

The original script holds: 2.2 s in four runs. So does the promise check's `one_slow_disk` on embedded gateways, in one run: 3.6 s. It had taken 5.4 s while pre-votes waited for the disk.

The longer hold was read: it changes only when requests are refused, and nothing about when a term or a vote is saved or acted on. With it, the original script gave 2.2 s in four runs, and both of H6's hold.
