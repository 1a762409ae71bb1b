# W4: a timed key from a fast client was applied twice across a restore

*Partly superseded:* see [what a restore does now](../decisions/closed-after-a-restore.md).

## How it showed

A client five minutes fast committed a transaction after the backup, and resent it after the restore. It committed again.

## Cause

A restore refused unknown keys from before its own time, by one machine's clock, and keys from any future were accepted.

## Fix

A new key whose time is over 10 s ahead of [the cluster's](h8-one-wrong-clock.md) is refused, with `conflict`, since waiting does help. So the lost cluster took no key from later than 10 s after its end.

`gavel cluster restore` waits until 12 s have passed on its monotonic clock, which allows a second for each cluster's time. The restored cluster refuses unknown keys up to the start of its first replica.
That moment is worked out from the new cluster's time, less the log time that has passed, and is fixed when the first timed key is accepted. By then every planned replica has joined, so the restoring machine's clock has no say.

Two clocks cannot outvote each other, but the two mistakes are not alike: too late a cut-off refuses keys, and too early a one runs them again. So until it is fixed, an even number of clocks goes by the later of the middle two.

**What remains, and why.** A restored group of one has only one clock. Suppose that it is an hour slow, and that the first timed key to arrive is an hour old, and was taken by the lost cluster after the backup.
The replica's disk, clock and input are then exactly as if the time were an hour earlier and the key new, when it must be accepted. So no rule can refuse it.
Meanwhile every really new key is refused as being ahead, so the fault is plain, and setting the clock closes the gap.
Other clocks could only make it rarer: a request over HTTP carries no time but its key's, and there need be no shard or worker. Refusing would mean refusing every restore to one replica, since a right clock looks the same.

**A lost cluster whose time was fast.** Let most of its clocks, and a client's, jump ahead by any amount after the backup, and let it take key K. In another history they are right, and K is first made when its time comes.
The backup, the new cluster and the request are the same in both. To refuse K is therefore to refuse every timed key for good. Nor can the lost cluster refuse to follow a jump, since every outage of all its machines looks like one.

## Test

`no_key_that_a_fast_client_can_use_runs_again_after_a_restore` and `a_restore_goes_by_the_new_replicas_clocks_and_not_by_the_restoring_machines`, in `crates/core/src/state/tests/clocks.rs`. `a_key_from_a_fast_clock_does_not_run_again_however_soon_the_restore_comes` runs the real command.
What remains has two tests there that are expected to fail. The simulator's scenario `a_slow_clock_on_the_restoring_machine_lets_no_key_run_again_even_in_a_group_of_two` failed before its fix.

## Cost

A client whose clock is more than 10 s fast cannot use timed keys until they are that close. A restore takes up to 12 s longer, and timed keys that are made before its first replica starts get `key_expired`.
One fast clock of two makes a restored cluster refuse new timed keys until it is set, or until that clock's time if a client that is as fast gets one accepted first.
The wait was first spent in the new cluster, which then saved nothing for 12 s with every replica up. The outside check rightly objected.

## Attack

The original script holds. The test fails if keys from the future are accepted. The promise check's `restore` holds with seed 2703, and so does the SDKs' test of a restore.

The fix trusts the *lost* cluster's time too. If most of its clocks were fast, it took keys from that far ahead, and nothing in the backup shows it. The new cluster refuses such a key until its time comes, and then
cannot tell it from a new one. That is now a known issue, with a test.

The simulator's checker took the cut-off from the state under test, excused any key from after the restore's time, and had no fast client or slow restoring machine. It now has both, and bounds the cut-off on each side by itself.
A restore that does not wait, a cut-off by the restoring machine's clock, and one that is too late are planted bugs. Somebody else ran them, and the 45th, fourth and first restoring seeds caught them.

The checker now excuses a key from the last 100 ms before a restore, but only if the lost cluster never took it. Every key that it did take must be refused, which is stricter than before.

**A second look.** Both are proofs, for a request that brings only its key. An SDK's unanswered key now also brings [its lineage](x2-what-a-restore-cannot-know.md), which owes nothing to any clock, so neither case can strike that, nor a key that a standalone gateway remembers. No fix is left to try for the rest.
