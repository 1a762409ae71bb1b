# A trusted disk was taken for stale

Open.

## How it showed

In seed 3040003170, a replica starts while its log is stalled. Its clock is set back 10 s, and it is started again with `--trust-disk`. It then takes its own disk for stale.

## Cause

The first run told the others of its new generation before its disk had saved it. The second numbers its own from the clock and the disk, so that one is lower, and it gives way as a directory that was left would.
Nothing is lost. A replica that is not trusted just claims again.

## Fix

None was tried. A run could keep its generation to itself until that is durable, but the rules against old disks rest on every message naming it, and this errs on the safe side.
A likelier way is to reserve the number in the frame that recovery already syncs at each start. That costs no sync, but changes the log's layout.

## Test

`known_issue_a_trusted_disk_is_taken_for_stale_after_a_short_run_under_a_later_clock`, with a control under a right clock.
