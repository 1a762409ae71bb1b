# W2: a transaction committed on a vote that was known to be lost

## How it showed

Shard `a` voted yes while `b` was away, came back on an older disk, and was started with `--accept-data-loss`. When `b` voted, the answer was `committed` and `applied`, but only `b` had changed.

## Cause

A write-off gave new numbers to what the shard still owed, and passed over a prepare that had its vote. Nor did a quarantine bear on any decision.

## Fix

A write-off now aborts every undecided transaction that has the shard's vote, or a prepare that the shard will skip. The part's vote is recorded as a no, with a reason that says why.
It does not go by the position on the disk, because the PostgreSQL shard's position is a count, and does not say which parts are there.

A write-off takes several entries, and an operator takes minutes to accept a loss. So a commit is also turned into an abort if, at that moment, any of its shards is quarantined or being written off.

Prepares are no longer given new numbers. That put them after later ones, so that shards which lock in order could deadlock until a vote timed out (A13 of H24).

A transaction that was committed before the cluster knew of the loss cannot be helped: its other shards may have applied it.

## Test

`crates/core/src/state/tests/losses.rs`. Five of its six tests failed before the fix; the sixth is the control. The simulator's checker requires that a vote is written off only during a quarantine.

## Cost

A transaction whose last vote arrives during a quarantine is aborted, even if the shard then returns on its own disk. Accepting a loss aborts some transactions whose parts the disk still had.

## Attack

The original script holds. Read, and not run: a second loss during a write-off, a vote that waits for budget while its shard is quarantined, and doubts after a restore. Nothing was found.

The first of the costs departs from D13, and [the promise check met it](promise-check-runs.md). It is a known issue, with a test. Such a transaction could wait for the shard's own disk until its vote timeout, holding its locks. That was not tried.
