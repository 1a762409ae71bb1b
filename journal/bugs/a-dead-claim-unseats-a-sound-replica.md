# A dead run's claim unseated a sound replica

## How it showed

Seed 1081001272 of the simulator did not resume. Under a slow clock, a replica of three started without its witness, was heard only by a spare machine, had its disk damaged, and was rebuilt.
When the spare was heard again, it took its disk for stale. The simulator does not count that as a lost disk, and so went on to lose a second. Nothing wrong was answered.

## Cause

The first run had claimed a [generation](l1-a-directory-that-was-left.md). Only the wall clock makes the second run's claim higher than one that it has not heard of.

## Fix

None for the wait. The replica and those that it can reach see the same as if the higher claim had come later, from another directory, and had saved work with the rest. Serving then would lose that work.
It is admitted again as soon as a majority of the others has a leader.

## Test

`known_issue_a_claim_that_few_heard_unseats_a_replica_that_was_rebuilt_under_a_slow_clock`.

## Cost

None.

## Attack

It was not only a wait: [it could lose acknowledged work](an-unseated-replica-hid-its-log.md), which is fixed.
