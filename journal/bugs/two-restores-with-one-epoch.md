# Two restores with the same `--epoch-above` got the same epoch and tokens

## How it showed

By reading, and then in a test. One backup was restored twice, a minute apart, with the same `--epoch-above`. Both clusters had the same lineage, first epoch and fencing tokens, so nobody could have told them apart.

## Cause

The option's epoch was used with a fixed gap, and no clock had a say. It should name the last cluster's epoch, but a command is easily run again as it stands.

## Fix

The backup's age is added, so the numbers rise with the clock, as they do without the option. That needs the same backup or an older one, and a clock that is past the backup's time. Otherwise the operator must still name the last epoch.

## Test

`a_restore_that_is_repeated_with_the_same_epoch_above_reuses_no_number`, in `crates/core/src/state/tests/clocks.rs`, failed before the fix.

## Cost

None.
