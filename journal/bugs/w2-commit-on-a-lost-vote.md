# W2: a transaction committed on a vote that was known to be lost

## How it showed

Shard `a` voted yes while `b` was away, came back on an older disk, and was started with `--accept-data-loss`. When `b` voted, the answer was `committed` and `applied`, but only `b` had changed.

## Cause

A write-off gave new numbers to what the shard still owed, and passed over a prepare that had its vote. Nor did a quarantine bear on any decision.

## Fix

A write-off now aborts every undecided transaction that has the shard's vote, or a prepare that the shard will skip. The part's vote is recorded as a no, with a reason that says why.
It does not go by the position on the disk, because the PostgreSQL shard's position is a count, and does not say which parts are there.

A write-off takes several entries, and an operator takes minutes to accept a loss. So a transaction with every yes stays undecided while any of its shards is quarantined or being written off.
It commits when the last quarantine ends, is aborted by the write-off, or times out with its votes still recorded as yes. When a quarantine ends, that shard's parts are gone through as due work, within a budget, from a cursor that snapshots hold.

Prepares are no longer given new numbers. That put them after later ones, so that shards which lock in order could deadlock until a vote timed out (A13 of H24).

A transaction that was committed before the cluster knew of the loss cannot be helped: its other shards may have applied it.

## Test

`crates/core/src/state/tests/losses.rs`. Five of its first six tests failed before the fix; the sixth is the control. Others cover each way in which the wait ends, and `bounds.rs` the work in one entry.
The simulator's checker requires that nothing commits during a quarantine, and that only then does a transaction with every yes time out.

## Cost

A transaction whose last vote arrives during a quarantine keeps what it holds on its other shards, until its vote timeout at most. Accepting a loss aborts some transactions whose parts the disk still had.

## Attack

The original script holds. Read, and not run: a second loss during a write-off, a vote that waits for budget while its shard is quarantined, and doubts after a restore. Nothing was found.

The first fix aborted such a transaction at once, even if the shard then returned on its own disk. That broke D13, and [the promise check met it](../runs/promise-check-runs.md). The wait replaced it.

Somebody else read the change that makes a transaction wait, with its referees, and found nothing. A write-off still aborts what has waited, and the referee is stricter, since it now forbids a commit during a quarantine.

Five of the wait's tests had never been seen to fail, so each was run against a broken state. With the abort at once put back, `accepting_the_loss_aborts_a_transaction_that_waited_for_the_disk`, `a_transaction_waits_for_every_quarantine_to_end`
and `transactions_that_waited_for_a_quarantine_commit_when_it_ends` fail. The other two pass then, since they guard against mistakes that only a wait can make: `a_no_does_not_wait_for_a_quarantine_to_end` fails if a no waits too,
and `a_loss_that_is_accepted_just_after_the_disk_returned_still_aborts` if the commit is made as the shard's claim is granted.
