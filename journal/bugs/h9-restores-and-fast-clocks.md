# H9: a fast clock spoiled a backup, or a restore

*Partly superseded:* see [what a restore does now](../decisions/closed-after-a-restore.md).

## How it showed

A backup taken under a leader 30 days fast was refused. A restore on a machine 30 days fast refused every new UUIDv7, and a second restore with a right clock was fenced out by the shards.

## Cause

The backup's time was one leader's clock. The restore took the later of that and its own for the epoch and for the cut-off for keys, and kept both for good.

## Fix

The backup's time is [the median](h8-one-wrong-clock.md), and `--trust-clock` overrules it if most clocks were fast. The cut-off [no longer depends on the restoring machine](w4-fast-clients-key-runs-again.md), so setting the clock is enough.

A fast clock still gives a high epoch, which does no harm until the next restore. The state records how far its epochs are ahead of its time, and a restore of its backups adds that. An earlier backup cannot know, so `--epoch-above` tells it.

A slow clock that read before an earlier restore gave too low an epoch, and shards ignored the cluster. But the first replica campaigns only when every other has answered, and their heartbeats carry their clocks.
So it skips to the cluster's time at its own start, which costs no further election. Sessions are numbered from that epoch.

What remains: a group of one has [no other clock](w4-fast-clients-key-runs-again.md). It takes the same backup twice, an older one, or `--trust-clock`.

## Test

`a_backup_whose_time_is_ahead_makes_a_cluster_that_takes_new_keys` and `epochs_and_tokens_keep_rising_after_a_restore_under_a_fast_clock`, in `crates/core/src/state/tests/clocks.rs`. The simulator now restores a backup whatever its time. Its scenario `a_second_restore_under_a_clock_that_reads_before_the_first_gets_a_higher_epoch` failed before the fix, and what remains has one beside it that is expected to fail.

## Cost

Two options. In a restored group of two, either replica's fast clock now gives a high epoch, as it already gave high tokens.

## Attack

The first fix left [tokens to the restoring machine's clock](tokens-after-a-second-restore.md).
Both original scripts hold. The test of epochs fails if a restore ignores how far ahead the backup's were.

## Attack on the first epoch

Both original scripts hold. Two restores, the second 14 s, 25 s or an hour slow, passed in 48 simulated groups of two to five. [`--trust-disk` skipped the wait for the other clocks](a-restored-disk-was-trusted.md), which is fixed.
The expected failure that this fix replaced drove a state alone, and so could not see an election. Its successors restore twice in the simulator, whose slow restoring clock is no longer held above the last epoch.
