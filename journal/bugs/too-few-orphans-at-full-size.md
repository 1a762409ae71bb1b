# `orphan-suffix` made too few orphans at full size

## How it showed

It wants 12,000 operations on the old leader's disk that were never committed. On an idle machine with 32 cores, e58a434 made 4,305, 92d5f49 made 6,161, and 567b055 made 7,500. No promise was broken in any of them. e58a434 has passed on another machine.

## Cause

The test was wrong: it needed the lab to win a race against the server. In the last of those runs the leader stepped down about 80 ms after its last commit, as it should, and had logged 8,270 operations by then.
The lab has to confirm the split, tell its load processes, and have them make and send the burst within that time.

## Fix

The workload gives the replicas a failure timeout of 1 s, as CI's small forms of it already did. Its load, burst, timetable, seed and expectations are the same.
So the suffix is longer, and the 5 s have 0.9 s less to spare. `orphan_suffix_with_the_default_timeouts` still runs it without that flag.

## Test

`scripts/full-size-faults orphan-suffix`. Its first run, on a machine that was 29% busy, had 20,003 orphans on the disk and 44,237 operations cut, and broke no promise.

## Cost

None: the server is unchanged.

## Review

It was found as strict as before. Only the small test now has the default timeouts.
