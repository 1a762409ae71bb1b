# L5: the PostgreSQL shard lost applied work after a reload

## How it showed

`synchronous_commit` was reloaded to off under a running adapter, and PostgreSQL then crashed. Transactions that had been answered `applied` were gone, and the shard was quarantined.

## Cause

The adapter overrode the setting only if it was off when it connected. Otherwise its session followed every reload.

## Fix

Each checkpoint and each takeover sets it for its own transaction: to `on`, unless it is `remote_apply`. Pinning it for the session would have missed a reload to that.

## Test

`applied_work_survives_a_crash_after_synchronous_commit_is_reloaded_to_off` in `crates/cli/tests/e2e/postgres/durability.rs`. Without the fix, 8 of its 10 deposits were lost.

## Cost

One more function call in each checkpoint's statement, and no round trip. A server that is set to `local` or `remote_write` now waits for its synchronous standby's disk at each checkpoint.

## Attack

The original script holds. The first fix replaced only `off`, so under `local` a transaction was `applied` while the synchronous standby was away, against what the guide said.
That is fixed: `an_answer_waits_for_the_standby_though_synchronous_commit_is_local` failed before.

That fix was read by somebody else, who found nothing.
