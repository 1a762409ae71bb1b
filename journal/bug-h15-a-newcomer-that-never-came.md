# H15: a reboot waited for a newcomer that never came

## How it showed

`cluster add` named a machine that was not running. After a power cut all three voters were back, and refused writes, and so also the newcomer's removal.

## Cause

The newcomer becomes a member at once, and a roll call asks every member.

## Fix

None: it is open. One was made, and undone. The leader called on a newcomer, and made it a member only once it had answered. That ended the wait, and lost saved work.

**Why any fix would.** Take `a`, `b` and `c`, and add `d`, which is not running. In one run all three now lose power. In another, the disks of `a` and `b` are copied and `c` is cut off;
`d` comes, `e` is added, and X is saved; then `a` and `b` reboot on their copies beside `c`, out of reach of `d` and `e`. That is two lost disks, which five must survive.
The three have the same bytes and the same messages in both runs, so if they serve in the first, they serve without X in the second. Only an updated `--peers` would tell the runs apart.

The second run can be ruled out only by never letting that `add` finish: by refusing a newcomer that does not answer, or by demanding that all of `a`, `b` and `c` see it join.
The first would make `add` another command, and was not tried. The second would forbid replacing a dead replica, and would still fail once the group is of seven.

The refusal names the newcomer. Starting it on an empty directory ends the wait. So does `trust-disk` on a majority, after which it can be removed.

## Test

In `scenarios/membership.rs`, `known_issue_a_newcomer_that_never_came...` is expected to fail, and the two after it take the two ways out. `a_roll_call_names_the_newcomer_that_never_came` uses real processes.

## Cost

None.

## Attack

The second run above is now the scenario `disks_from_before_a_newcomer_came_do_not_pass_for_the_smaller_group`. With the fix, two entries were committed at one index. Without it, the three wait, and X is kept.
The old bug is a wait with a way out, so the fix went.
