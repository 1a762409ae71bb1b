# A trusted disk was taken for stale

## How it showed

In seed 3040003170, a replica starts while its log is stalled. Its clock is set back 10 s, and it is started again with `--trust-disk`. It then takes its own disk for stale.

## Cause

The first run told the others of its new generation before its disk had saved it. The second numbers its own from the clock and the disk, so that one is lower, and it gives way as a directory that was left would.
Nothing is lost. A replica that is not trusted just claims again.

## Fix

The frame that recovery syncs at each start now reserves the number: the clock, or one more than the last start's if that is higher. So each run on a disk outranks the one before, whatever that one saved.
A run could have kept its generation to itself until that was durable, but the rules against old disks rest on every message naming it.

## Test

`a_trusted_disk_counts_after_a_short_run_under_a_later_clock`, which was the expected failure. Two storage tests that compare the log's state across restarts now expect the number to rise by one.

## Cost

Six bytes in each write to the log, and no sync.

## Attack

By reading, nothing was found. The two changed storage tests still compare the whole state, and now the number too. The original scripts of L1 and L2 hold.

## A test that it blunted

Two starts on empty disks no longer write the same frame, so `a_start_on_an_empty_disk_does_not_make_a_backup_look_current` passed with its guard taken out, and `planted_bugs` said so.
The story now gives both starts the same clock reading, and fails without the guard again.
