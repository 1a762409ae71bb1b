# H9: a fast clock spoiled a backup, or a restore

## How it showed

A backup taken under a leader 30 days fast was refused. A restore on a machine 30 days fast refused every new UUIDv7, and a second restore with a right clock was fenced out by the shards.

## Cause

The backup's time was one leader's clock. The restore took the later of that and its own for the epoch and for the cut-off for keys, and kept both for good.

## Fix

The backup's time is [the median](bug-h8-one-wrong-clock.md), and `--trust-clock` overrules it if most clocks were fast. The cut-off [no longer depends on the restoring machine](bug-w4-fast-clients-key-runs-again.md), so setting the clock is enough.

A fast clock still gives a high epoch, which does no harm until the next restore. The state records how far its epochs are ahead of its time, and a restore of its backups adds that. An earlier backup cannot know, so `--epoch-above` tells it.

What remains: the first epoch must be chosen before anybody else can be asked. If a slow clock makes it too low, shards ignore the new cluster until it is restored again.
It must read before an earlier restore, so it takes the same backup twice, an older one, or `--trust-clock`. An election into a higher epoch, once the new replicas agree on the time, would mend groups of more than one.
It would cost every restore an election, since a slow clock looks like a late start, and was not tried.

## Test

`a_backup_whose_time_is_ahead_makes_a_cluster_that_takes_new_keys` and `epochs_and_tokens_keep_rising_after_a_restore_under_a_fast_clock`, in `crates/core/src/state/tests/clocks.rs`. The simulator now restores a backup whatever its time. What remains has a test in that file that is expected to fail.

## Cost

Two options.

## Attack

The first fix left [tokens to the restoring machine's clock](bug-new-tokens-after-a-second-restore.md).
Both original scripts hold. The test of epochs fails if a restore ignores how far ahead the backup's were.
