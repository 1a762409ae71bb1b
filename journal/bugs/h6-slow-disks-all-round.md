# H6: with slow disks all round, leaders stepped down for ever

## How it showed

With syncs of 600 ms on all five replicas, nothing was saved for 39 s of 40, in 21 epochs.

## Cause

A leader made way when its oldest write was a second old, and a write that queues behind another takes two syncs. Each successor was no better.

## Fix

A disk has stalled when it has *finished* nothing for a second longer than the quickest majority takes, plus the three syncs that a change of leader would cost. Slow disks are uneven, and without those the simulator still had needless elections. Requests are also held for two of that majority's usual syncs longer, or syncs of over 1.2 s would still have failed every one.
The usual sync is the second longest of the last four, so that a hang does not lengthen it, and disks that all hang still give errors within 2 s.

## Test

`when_every_disk_is_slow_writes_are_only_slow`, and `when_every_disk_hangs...`. On real processes, before the allowances were widened, the longest time with no save was 1.2 s with syncs of 600 ms, and 1.1 s with 1,100 ms. With 1,600 ms it was 8.0 s, and 19 writes were saved in 20 s, in one epoch; with 2,400 ms, 12.0 s and 10.

## Cost

While most disks are slow, an error can come later by two syncs. A disk that takes 3 s over one counts as hung.

## Attack

The simulator's seed 549 showed a new bug. Every disk had been slow and had recovered, and then the leader's hung. Its allowance came from the others' old syncs, and it saved nothing for 4.9 s.
The allowance now ends at the 3 s after which any disk counts as hung: `a_leader_whose_disk_hangs_just_after_all_were_slow...`.
That test fails without the limit. Both original scripts hold.

## Calls still waited over 5 s

With every sync at 0.7 s, the promise check's `all_disks_slow` saw waits of 6.3 s. Commands gather at their handler while four parcels are on their way, and at the leader while two entries are.
So they were let go only by a commit, which is just after the next sync has begun, and each commit took three syncs. Now they gather for 100 ms at most, and a commit takes two.

`a_commit_waits_for_two_slow_syncs_and_no_third` took 3.97 s over a decision before, against a limit of 3.2 s. The simulator had not shown it, since its writes join a sync that is under way; `Slowness::Syncs` does not let them.
On the same seed, 2704, the longest wait was then 2.8 s, through both kinds of gateway. The cost is up to ten more entries, and ten more parcels from each replica, in each second that commits take over 100 ms.

A second reader found nothing in the 100 ms: a full parcel or entry could always pass the limit on those under way, and an outbox weighs its commands the same whether they are sealed or not.

## Errors were late when slow disks hung

With syncs of 0.9 s, requests were held for 3 s. But heartbeats say how long each disk has been at its present sync. The longer hold now ends once every majority has a sync that is *overdue*: it has taken 1.45 s,
and a quarter longer than any of that disk's last four. `errors_come_in_time_when_disks_that_were_all_slow_hang` has the case that was expected to fail, and others up to 1.3 s.
The cost is that such a sync gets requests refused even if it then finishes.

**What is left.** With syncs of 2 s, a replica that gave errors in 2 s would give them for every write. `known_issue_errors_are_late_when_disks_whose_syncs_took_two_seconds_hang` shows the other choice.
