# H15: a reboot waited for a newcomer that never came

## How it showed

`cluster add` named a machine that was not running. After a power cut all three voters were back, and refused writes, and so also the newcomer's removal.

## Cause

The newcomer becomes a member at once, and a roll call asks every member.

## Fix

`AddReplica` first greets the newcomer on its peer port, and is refused as `recovering` unless that succeeds. Nothing is then in the log, so no roll call asks for it.
`gavel cluster add` and `replace` try again until their timeout, so the newcomer can still be started a little later. An order that repeats a saved one is not held to this.

**Why it is safe.** Consensus is unchanged. A refused `add` is the same as none, and one that is accepted goes on as before. So every run that is now possible was possible before.

**What is left.** A newcomer that answers, and dies before it votes, still holds up the start after a power cut, as any missing member does. No fix is possible while old disks are survived.
Take `a`, `b` and `c`, and add `d`, which then stops. In one run all three now lose power. In another, the disks of `a` and `b` are copied and `c` is cut off;
`d` returns, `e` is added, and X is saved; then `a` and `b` reboot on their copies beside `c`, out of reach of `d` and `e`. That is two lost disks, which five must survive.
The three have the same bytes and the same messages in both runs, so if they serve in the first, they serve without X in the second.

The refusal names the newcomer. Starting it on an empty directory ends the wait. So does `trust-disk` on a majority, after which it can be removed.

## Test

`adding_a_replica_that_is_not_running_changes_nothing_and_holds_up_no_reboot`, which failed before, and `the_command_to_add_a_replica_waits_for_it_to_start`. The original script holds.
In `scenarios/membership.rs`, `known_issue_a_newcomer_that_died_before_it_joined...` is expected to fail, and the two after it take the two ways out.

Five tests added a replica that was not running, to have a member that is missing. They now add one that answers and cannot reply, and kill it (`add_in_vain`). Their assertions are the same.

## Cost

A change can no longer be saved ahead of the newcomer's start. The replica that is asked must be able to reach it. The peers' greeting has one more purpose.

## Attack on an earlier fix

That one saved the wish at once, and made the newcomer a member only when it had answered. In the second run above, two entries were then committed at one index, so it was undone.
That run is the scenario `disks_from_before_a_newcomer_came_do_not_pass_for_the_smaller_group`.

## Review of the four scenarios

By somebody who did not write them. All four are sound, and three were made stricter.

- The `known_issue_` fails in `await_service`, and for the stated reason: the next one differs only in starting the newcomer, and serves.
- The two ways out never showed that there was a wait to end, and would have passed if the `add` had been lost. They now demand a fourth member, and three seconds of refusals first.
- `disks_from_before_a_newcomer_came...` loses two disks of five, which is within the promise, and demands both the refusals and X. It covers only copies made after the `add`. Older ones are [L2](l2-a-disk-from-a-smaller-group.md).

## Attack

The check before the greeting made [a new bug](an-add-refused-by-a-replica-that-is-behind.md), which is fixed. The rest was read, not run.

- A probe has a deadline for connecting and one for the whole greeting, and a replica makes one at a time. Looking up a name has only the resolver's limit, and holds up other additions meanwhile.
- The error tells a closed port from a dark one. So an operator's token can now scan from a replica without changing the group. It could already make every replica dial any address.
- After an unknown outcome, a retry can be told `recovering` while the first order is still on its way. That speaks only for the retry, and the command goes on trying. It does not retry an unknown outcome by itself.

The five tests that use `add_in_vain` have the assertions that they had, on a member that is as silent. The three scenarios only gained assertions.
The simulator's finish now waits for each shard to be confirmed, within the deadline that it had, so one that never is still fails the seed.

The original scripts of this bug, H6 and P8 hold.

## Review of the check after catching up

By reading only. A stale state can now err in two ways, and neither touches the log, which checks each order again.
It can take a newcomer whose addition was just called off for a member, and skip the greeting; that is the known issue's case. And the check that a removal leaves a majority still goes by the asked replica's own view,
so one that is behind can refuse a sound removal. Asking again cures that.

## A second attempt, after growth was bounded

The second run in the proof above can no longer happen: `e` gets no vote until `c` has [stored the roster](../decisions/bounding-growth.md) that names it. And for an odd group with one newcomer, every majority of any next roster contains a majority of the present voters.
So a roll call was built that left the newcomer out, if the voters were an odd number, three at least, and the same in every roster since the committed one:

```rust
if is_settled && voters >= 3 && voters % 2 == 1 && roll.len() == voters + 1 {
    roll.retain(|member| member.votes);
}
```

The marked test then passed, and so did every existing scenario of old disks in `membership.rs`. **But it loses saved work.** Let `c` be *replaced* while it is cut off, and the second run goes on as before.
That is `disks_from_before_a_newcomer_came_do_not_pass_for_the_smaller_group_beside_a_replaced_replica`, which holds today, and had two entries committed at one index with the change. It was not kept, and the proof stands with that one step added.

By reasoning, calling off a newcomer that has long been silent has the same flaw, with copies from after the call-off. Either would widen [a hole that older copies already have](a-replaced-replica-beside-old-disks.md), to spare a wait that has two remedies.
