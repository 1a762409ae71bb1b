# A dead HTTP worker's last job was charged for its timeout

Found by a tester, on real processes.

## How it showed

A worker took three jobs with one attempt and a timeout of 2 s each, under a lease of 12 s, and died. Two ran again, and the third failed for good.

## Cause

Its company was counted afresh as each attempt was given up: three, two, and then one.

## Fix

In [the table](../decisions/one-table-for-attempts.md), an attempt that falls silent in company retires its worker, which remembers the first count.

## Test

`none_of_a_dead_pollers_jobs_is_charged_for_its_timeout` in `crates/state/src/tests/takes/table.rs`, which also asserts that version 7's rules fail it.

## Cost

A live worker that has several jobs, and says nothing of one for a lease after its timeout, is counted in `workers_lost`, and is a newcomer at its next take.
