# Late heartbeats put a timeout off for ever

Found by a tester, on real processes.

## How it showed

A worker with a lease of 1 s called every 2 s. After 46 s, with a timeout of 3 s, every heartbeat had got 200.

## Cause

Each return set the deadline at least a cluster lease ahead, and the shorter lease ended again first.

## Fix

In [the table](../decisions/one-table-for-attempts.md), a take returns to the timeout that it had. If that has passed, its heartbeat is refused, and a result still counts.

## Test

`no_story_breaks_an_invariant` in `crates/state/src/tests/takes/stories.rs`. Version 7's rules break its invariant that no heartbeat is accepted after the timeout.

## Cost

None.
