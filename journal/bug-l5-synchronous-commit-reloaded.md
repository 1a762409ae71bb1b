# L5: the PostgreSQL shard lost applied work after a reload

## How it showed

`synchronous_commit` was reloaded to off under a running adapter, and PostgreSQL then crashed. Transactions that had been answered `applied` were gone, and the shard was quarantined.

## Cause

The adapter overrode the setting only if it was off when it connected. Otherwise its session followed every reload.

## Fix

Each checkpoint and each takeover sets it for its own transaction: to the current value, or `on` in place of `off`. Pinning it for the session would have missed a reload from `local` to `on`.

## Test

`applied_work_survives_a_crash_after_synchronous_commit_is_reloaded_to_off` in `crates/cli/tests/e2e/postgres/durability.rs`. Without the fix, 8 of its 10 deposits were lost.

## Cost

One more function call in each checkpoint's statement, and no round trip.
