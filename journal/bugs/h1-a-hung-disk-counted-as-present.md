# H1: a follower with a hung disk counted as present

## How it showed

Beside a hung disk, the removal of a healthy replica was accepted, and stopped the cluster for good. And a leader that reached only that follower and one other kept the lead for 30 s, and saved nothing, beside three healthy replicas.

## Cause

Being present took only heartbeats, which need no disk. Nothing watched whether entries commit.

## Fix

- Each heartbeat says how long the sender has finished none of its writes. After 3 s it is not present. That figure is no average, so it is back to zero as soon as the disk is.
- A leader that commits nothing for 2.5 s steps down, whatever the cause. It does so after 1.2 s if a follower can reach a majority whose disks are much quicker. The 2.5 s double each time that stepping down has not helped, so that an entry which really takes that long gets through.
- A roster binds once it is appended, so no timeout is short enough. It is now appended only when its own majority has stored the entry before it.

A replica can still fail just *after* that, as any can after the change. A removal that leaves no replica to spare then waits for that one to come back with its disk.

## Test

`scenarios/sick_disks.rs`, and `a_leader_whose_entries_do_not_arrive_steps_down...`. The simulator's ordinary faults now hang or slow one disk or all, for seconds, and its bare majority must sometimes serve beside a hung disk and a leader that it half hears.
On real processes, the removal is refused, and the three healthy replicas paused for 1.0 s.

## Cost

A majority that is waiting for a laggard now has an election after 2.5 s, and others at doubling intervals. A change of the group can hold writes for half a second before it is put off.

## Attack

Both original scripts hold. The simulator found that a leader which had stepped down could be [slow to be replaced](backoff-beside-a-living-leader.md), which is fixed.
