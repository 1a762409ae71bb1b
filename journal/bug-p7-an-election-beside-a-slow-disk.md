# P7: an election that needed one slow disk took 20 s and more

## How it showed

Of five, one was dead and one had syncs of 600 ms. When the leader was killed, 12 runs of 16 took over 5 s.

## Cause

An election was given 100 ms, whatever the disks did. The two quick replicas both stood, split the vote, and gave up before the slow one had answered.

## Fix

Nobody campaigns while the election is waiting for a disk: its own, a candidate's, or, once votes have been asked for, one that every majority needs. Heartbeats say who is writing now. Stretching the timeout by the disks' *past* delay would have gone on
delaying elections after they had recovered. When the wait ends, a quick disk's turn comes first. Without that the slow replica sometimes won, and had to hand over, which took 5.3 s in all.
And one that is asked for a pre-vote puts off or gives up its own, so that two do not stand together.
The first campaign does not wait for a voter's disk, and nor does a pre-vote, so the slow replica's vote shares a sync with the writes that it has in hand.

**What is left.** The writes in hand, the vote, the opening entry and the first request each wait for the slow disk in turn: four to five syncs. From about 1 s a sync, by arithmetic, that is over 5 s.

## Test

`an_election_that_needs_a_slow_disk_waits_for_it`, and the `known_issue_` beside it. On real processes, writes resumed after 2.2 to 2.8 s.

## Cost

Where a majority's writes take over 20 ms, a failover can wait up to 150 ms more, and a sync. A candidate whose disk hangs holds the others up for 3 s.

## Attack

The original script holds: 2.2 s in four runs. So does the promise check's `one_slow_disk` on embedded gateways, in one run: 3.6 s. It had taken 5.4 s while pre-votes waited for the disk.
