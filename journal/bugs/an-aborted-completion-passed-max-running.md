# An aborted completion left a queue above its `max_running`

Found by a review, and then by two testers on real processes.

## How it showed

A worker returned after its lease with a completing transaction, which a shard refused. With a limit of 1, two attempts then had their heartbeats accepted.

## Cause

The transaction reinstated the attempt without asking for room, and nothing asked at the abort.

## Fix

In [the table](../decisions/one-table-for-attempts.md) a transaction changes no stage. The attempt stays silent, and its job is released again at the abort.

## Test

`no_story_breaks_an_invariant` in `crates/state/src/tests/takes/stories.rs`. Version 7's rules break its invariant that a queue keeps to its limits. The simulator's referee now checks it too.

## Cost

While that transaction is undecided, the queue counts one running job too many, as it did.
