# L2: a disk from a smaller group served alone

*Partly superseded by [bounding a group's growth](../decisions/bounding-growth.md), which closes most of what this calls unfixable.*

## How it showed

A group grew from one to three. The first replica was rebooted on a copy from before that, while the others were paused. It answered `not_found` for an acknowledged job, acknowledged another alone, and
differed from the others ever after. A copy from just after a restore did the same.

## Cause

The roll was taken from the logs that answered, so "every other replica" was nobody. It then led an epoch that it had led in the true history too, so Raft matched different entries.

## Fix

A roll call is safe if it asks every replica that can have voted since the copy. So it now uses all the evidence that there is.

- **`--peers`.** It waits for every listed replica that its log has never heard of. Waiting only if half are unknown is not enough: two disks of five can go back to when there were three, beside a third that missed the growth.
- **A restore** makes the other planned replicas members, without votes, in its first snapshot.
- **A lone voter's witness** does not spare it the roll, if it knows of any other replica. It may have been moved, and had nobody to tell.
- **A lone voter that counts, and hears from a voter that it has never heard of,** has an old disk, since only it could have begun to add one. It stops, and will not start on that directory again.
  So does one that does not count yet, if an earlier run may have: that is, unless all its log is of the first epoch.

**What cannot be fixed.** Let a majority of a smaller group's disks go back to that time, or have missed all since; let their `--peers` list only that group; and let no later member reach them. They have the bytes
and the messages of a group that never grew, which must serve. For a group of one that is one disk, so bring `--peers` up to date when the group grows.
To refuse here is to refuse every group that comes back whole from a power cut, since any of them may once have been larger. Refusing to grow until every `--peers` lists the newcomer would not close it either: an old image of a machine brings back its old settings.

## Test

In `consensus/tests/rejoin.rs`, from `a_disk_from_a_group_of_one_waits...` to the `known_issue_`. A fifth of the simulator's plain seeds now grow from a smaller group, and disks go back to then, or to just after a restore;
leaving out the listed replicas, or the restore's, is a planted bug. `a_disk_that_has_served_as_a_group_of_one_stops_for_good...` uses real processes.

## Cost

After a reboot with no leader, a replica that is in `--peers` and never joined must be started, or taken off the list. A restored cluster's first start needs every planned replica, as a new cluster's does.
A lone voter with a newcomer that is down waits for it after any restart, and not only after a reboot. `trust-disk` ends each of these waits.
A copy from a group of one that had been restarted or restored by then cannot be told from one that has served alone since. It stops when it hears the larger group, and must be emptied.

## Attack

The first version let a disk that had served alone rejoin, if it was started once more and heard the others before it counted. Bringing `--peers` up to date did just that.
It kept entries of its own at positions where the group had others. `a_disk_that_has_served_alone_does_not_rejoin_after_another_start` failed, and now passes.
The argument for what cannot be fixed was read, and holds. The fix for [H15](h15-a-newcomer-that-never-came.md) had widened that gap, and was undone.
Both original scripts hold, and the test on real processes fails without its fix.

**A second look.** It is a proof. A group of one could demand `trust-disk` after every reboot, but that only has its operator make the same claim each time, and a group of three that had grown to seven would be as before. No fix is left to try.
