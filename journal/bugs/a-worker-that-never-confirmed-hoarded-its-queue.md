# A worker that never confirmed was given the same jobs for ever

Found by a tester, on real processes.

## How it showed

Beside such a worker, a sound one had 26 of 100 jobs left after 70 s. The broken one had been given 1,005 attempts, and was not listed as failing.

## Cause

Taking an attempt back noted nothing against its worker.

## Fix

From cluster version 8, a confirmation that never comes counts in the worker's health, as a stream's `not_started` does. The same run then took 19 s.

## Test

`a_worker_that_never_confirms_is_failing` in `crates/state/src/tests/takes/table.rs`, which also asserts that version 7's rules fail it.

## Cost

A sound worker that loses three answers in a row gets only probes until one succeeds.
