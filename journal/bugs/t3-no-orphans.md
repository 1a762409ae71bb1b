# T3: the orphan test with the default timeouts could have no orphans

## How it showed

`orphan_suffix` found no orphans in 2 runs of 16. Its variant with the default timeouts was then told to accept none, and so might test nothing.

## Cause

The orphans came only from the burst, which is sent once the lab has heard that the firewall's rules are in force. On a busy machine the leader may have stopped taking work by then.

## Fix

A quarter of the steady load is never retried either, and that waits for nothing. The test demands an orphan on the disk, an absent key and a truncation.

That alone was not enough: it left 0 to 5 orphans, even at twice the rate. A leader that commits nothing logs two more entries, and after those only entries of 128 KiB. So the jobs now carry 16 KiB each.

## Test

`orphan_suffix_with_the_default_timeouts`. With `fault.0.burst=0`, as if the burst came too late, the old load left no orphans. The new one left 17 to 25, in four runs on a busy machine.

## Cost

None.

## Review

Somebody else read it. The burst and the timeouts are as they were, and three floors rose from none to one. It is stricter.
