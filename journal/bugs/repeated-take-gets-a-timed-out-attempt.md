# A repeated take can be given an attempt that has passed its timeout

Found by a model testing the fixes to the state machine.

## How it shows

A worker holds one job, and takes another with a timeout of 1 s and one attempt. It repeats that take 2 s later, as if the answer had been lost, and gets 200. A completion straight afterwards gets 409. The case is `repeated_take_gets_a_timed_out_attempt`.

## The promise

[The guide](../../docs/guides/http-workers.md#limits) says that such an attempt is recorded as timed out at the worker's next call about it.

## Cause

`claim_or_wait` (`crates/state/src/takes.rs:301`) does not call `end_if_overdue`, as reports and completing transactions do since 82d84594. By reading, it does not call `revive_if_retired` either.

## Control

A worker with no other job gets 409 for the repeated take.

## Fix

A claim of an attempt that is held now makes both calls. `a_live_workers_next_call_finds_its_attempt_timed_out_and_charged` has the repeated take as a fourth kind of call.
