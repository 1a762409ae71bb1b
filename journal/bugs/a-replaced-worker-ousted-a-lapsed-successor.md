# A replaced worker ousted its successor, if that had lapsed

Found by a tester, on real processes.

## How it showed

A suspended worker's name was taken by a later process. The first woke while the later was suspended too, took the name back, and the later one's at-most-once job was lost.

## Cause

A lapsed holder was hidden from every other process, so the first was told `expired` and not `replaced`, and met no check of its age.

## Fix

From cluster version 8 a lapsed holder is hidden only from a later process.

## Test

`a_replaced_worker_does_not_oust_a_successor_that_has_lapsed` in `crates/state/src/tests/takes/table.rs`, which also asserts that version 7's rules fail it.

## Cost

An earlier process that has never had the name waits until the holder returns or is given up, for 2 minutes at most.
