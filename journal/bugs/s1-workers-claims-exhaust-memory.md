# S1: workers' claims exhausted every replica's memory

## How it showed

26 MiB of claims from one token, each with 1,024 queues of its own, took all three replicas past 512 MiB. Replaying the log did it again at each restart.

## Cause

Nothing bounded the sessions, or the index from queues to workers. Ended sessions were freed more slowly than one entry could add them. A snapshot also held a copy of the list of queues for each worker.

## Fix

`state/limits.rs` bounds the sessions, counting ended ones that are not yet freed, and the queues in all different lists. The state checks both before it changes anything, so a refused claim ends no earlier session.
Resuming is never refused. A snapshot holds each list once. A claim counts a step for each queue, which keeps an entry of them short.

The refusal is the `Problem` `overloaded`. All three SDKs stop a participant at any `Problem`, so none spins.

## Test

The first four tests in `crates/core/src/state/tests/names.rs`, which failed before the fix. `a_worker_for_which_there_is_no_room_stops_and_says_why` follows the refusal to `gavel worker`.

## Cost

A worker that starts a session while the table is full stops with an error, and must be started again. So a hostile worker's token can keep new workers out until it is revoked, and its sessions have expired.

## Attack

The original script holds. `sdk/conformance/test_limits.py` now gives the refusal to each SDK's worker and shard, through the proxy. Each stops after one claim.
