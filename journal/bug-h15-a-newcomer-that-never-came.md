# H15: a reboot waited for a newcomer that never came

## How it showed

`cluster add` named a machine that was not running. After a power cut all three voters were back, and refused writes, and so also the newcomer's removal.

## Cause

The newcomer became a member at once, and a roll call asks every member.

## Fix

The roll call is as it was. The leader now calls on a newcomer, and makes it a member only once it has answered. Until then it is only a wish, and nobody waits for it.

Leaving members without a vote off the roll would have been wrong: a disk from then is exactly a [disk from a smaller group](bug-l2-a-disk-from-a-smaller-group.md), and the member is the only trace of the larger one.
For the same reason the fix has a price. A copy taken between the `add` and the newcomer's first answer is now like one from before the `add`, and only `--peers` tells of the newcomer. No fix can avoid that, since
those are the very disks that must serve. It takes two old disks to matter.

**What is left,** because serving would mean serving on an old disk in a run that looks the same: the wait for a newcomer that answered and then died, for one that is listed in `--peers`, and for any newcomer of a lone voter,
where one old disk would be enough. The refusal names it. Starting it on an empty directory ends the wait, and so does `trust-disk`.

## Test

The scenario `a_newcomer_that_never_came_does_not_hold_up_the_start_after_a_blackout`. `a_roll_call_names_the_newcomer_that_never_came` has the lone voter, and the way out.
`known_issue_a_newcomer_that_died_while_joining...` is expected to fail.

## Cost

A newcomer joins one round of heartbeats later. The name of one that was called off before it came can be used again.
