# W4: a timed key from a fast client was applied twice across a restore

## How it showed

A client five minutes fast committed a transaction after the backup, and resent it after the restore. It committed again.

## Cause

A restore refused unknown keys from before its own time, by one machine's clock, and keys from any future were accepted.

## Fix

A new key whose time is over 10 s ahead of [the cluster's](bug-h8-one-wrong-clock.md) is refused, with `conflict`, since waiting does help. So the lost cluster took no key from later than 10 s after its end.

`gavel cluster restore` waits until 12 s have passed on its monotonic clock, which allows a second for each cluster's time. The restored cluster refuses unknown keys up to the start of its first replica.
That moment is worked out from the new cluster's time, less the log time that has passed, and is fixed when the first timed key is accepted. By then every planned replica has joined, so the restoring machine's clock has no say.

**What remains, and why.** A restored group of one has only one clock. Suppose that it is an hour slow, and that the first timed key to arrive is an hour old, and was taken by the lost cluster after the backup.
The replica's disk, clock and input are then exactly as if the time were an hour earlier and the key new, when it must be accepted. So no rule can refuse it. A group of two cannot tell which of its clocks is wrong.
Meanwhile every really new key is refused as being ahead, so the fault is plain, and setting the clock closes the gap.

## Test

`no_key_that_a_fast_client_can_use_runs_again_after_a_restore` and `a_restore_goes_by_the_new_replicas_clocks_and_not_by_the_restoring_machines`, in `crates/core/src/state/tests/clocks.rs`. `a_key_from_a_fast_clock_does_not_run_again_however_soon_the_restore_comes` runs the real command.
What remains has a test there that is expected to fail.

## Cost

A client whose clock is more than 10 s fast cannot use timed keys until they are that close. A restore takes up to 12 s longer, and timed keys that are made before its first replica starts get `key_expired`.
The wait was first spent in the new cluster, which then saved nothing for 12 s with every replica up. The outside check rightly objected.

## Attack

The original script holds. The test fails if keys from the future are accepted. The promise check's `restore` holds with seed 2703, and so does the SDKs' test of a restore.

The fix trusts the *lost* cluster's time too. If most of its clocks were fast, it took keys from that far ahead, and nothing in the backup shows it. The new cluster refuses such a key until its time comes, and then
cannot tell it from a new one. That is now a known issue, with a test.

The simulator's checker takes the cut-off from the state under test, so it cannot notice one that is too late. Only the tests above pin that.
