# A result was refused if an HTTP lease ended just after the timeout

Found by a tester, on real processes.

## How it showed

A worker on a last attempt was cut off at 2.7 s, with a timeout of 6 s. Its `complete` at 8 s got 409. Cut off earlier, it would have got 200.

## Cause

A lease that ended after the timeout was taken for the timeout, and a last attempt did not wait after one.

## Fix

In [the table](../decisions/one-table-for-attempts.md), the end of a lease is always a loss. A last attempt waits for a silent worker whichever of the two came first.

## Test

`no_story_breaks_an_invariant` in `crates/state/src/tests/takes/stories.rs`. Version 7's rules break its invariant that an untold handler's result counts.

## Cost

A last attempt over HTTP that makes no call after its timeout becomes a dead letter 2 minutes later than it did.
