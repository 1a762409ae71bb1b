# Stopping a leader on slow disks takes longer than killing it

Found in the simulator, by a model checking the tests. It was not tried on real processes.

## How it shows

Five replicas' syncs all take 0.99 s, and the leader gets SIGTERM. In 6 runs of 20, no write was saved for 5.2 to 5.6 s. After a crash, a pause or a partition it was 4.6 s at most.

## Cause

Not traced. The slow runs take just one sync more.

## Test

It is in `crates/sim/tests/scenarios/grey_faults.rs`.
