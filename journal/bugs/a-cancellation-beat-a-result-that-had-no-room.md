# A cancellation beat an earlier result that there was no room to hold back

Found by a review, and then by a tester on real processes.

## How it showed

Handlers returned large results while their completing transactions were undecided and the backlog was full. The jobs were cancelled, the transactions aborted, and 30 of 64 jobs were `cancelled`.

## Cause

The state knew only that some ending was owed, and let the cancellation win without asking which.

## Fix

In [the table](../decisions/one-table-for-attempts.md) such an attempt is *recalled*. Its worker is asked again, and the job is cancelled unless a result comes.

## Test

`a_result_that_there_was_no_room_to_hold_back_still_beats_a_later_cancellation` in `crates/state/src/tests/takes/table.rs`, which also asserts that version 7's rules fail it.

## Cost

That cancellation waits for the worker's answer, for 30 s at most.
