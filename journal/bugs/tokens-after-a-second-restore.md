# A second restore under a slow clock reused fencing tokens

## How it showed

A restored cluster was backed up, ran for a day at 15,000 attempts a second, and was lost. The restoring machine's clock read a minute after the backup. The new cluster's first token was lower than the lost one's last.

## Cause

Tokens began at a thousand times the restoring machine's time. A restored cluster's own tokens begin just as high, so only the time between the two restores kept them apart.

## Fix

Tokens are raised to the new cluster's time as soon as every planned replica has joined, and no job starts before. A fixed gap for each restore was rejected: going back to an earlier backup would then lower the tokens, with every clock right.
A group of one still [cannot outvote a slow clock](w4-fast-clients-key-runs-again.md). `--epoch-above` covers that.

## Test

`a_restored_cluster_that_is_restored_under_a_slow_clock_reuses_no_token`, in `crates/core/src/state/tests/clocks.rs`, failed before the fix.

## Cost

Jobs that `--rerun-jobs` keeps wait for the other replicas, as new work already did.

## Attack

By reading, jobs are assigned only after the tokens have been raised, in the same entry, and no timed key can fix the time while the group regrows. Nothing was found. Nothing was run.
