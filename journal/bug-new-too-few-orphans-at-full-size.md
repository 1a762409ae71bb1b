# `orphan-suffix` makes too few orphans at full size

Open.

## How it showed

It wants 12,000 operations on the old leader's disk that were never committed. On an idle machine with 32 cores, e58a434 made 4,305, 92d5f49 made 6,161, and 567b055 made 7,500. No promise was broken in any of them. e58a434 has passed on another machine.

## Cause

Not traced. The burst probably races the 200 ms in which the leader notices that it is cut off.

## Fix

None. Giving the leader longer would change the test's timing.

## Test

`scripts/full-size-faults orphan-suffix`, which is expected to fail. In CI, `orphan_suffix_with_its_whole_burst` makes all 12,000, under a light load and with a failure timeout of 1 s.
