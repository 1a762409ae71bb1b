# Workers that share hundreds of limited and busy queues slow every commit

Found by a model testing the fixes to the state machine.

## How it shows

Eight workers each serve 500 queues with rates, 500 without, and one of their own. Once long jobs have filled them, saving a job on any other queue takes 100 ms, and the replica uses 90% of a core. The case is `many_limited_queues_stall_commits`.

## The promise

[An entry's work is bounded](../decisions/bounded-entries.md), so that one part of the load cannot hold up the rest.

## Cause

`choose` calls `must_yield` (`crates/state/src/placement/kept_slots.rs:15`) for each queue in turn, and that walks all the pool's limited queues. `serve_queues` (`crates/state/src/placement.rs`) looks at the budget only after a start, so when every queue yields, nothing stops the 250,000 steps. It came with 27ab4541.

## Control

Before the long jobs come, a save takes 5 ms. With them, a build from before that commit uses 7% of a core.

## Fix

The answer depends only on how many jobs the queue runs, until a job starts, so the round remembers it. Queues come in the order of that number, and once one must yield, so must the rest. One that runs nothing never yields, and needs no walk.
Each start still costs a walk, which is charged to the budget.
