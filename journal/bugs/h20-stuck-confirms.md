# H20: stuck confirms, or a slow deferred trigger, stopped the PostgreSQL shard

## How it showed

Once 33 confirms waited for one locked row, nothing else ran. Separately, deferred triggers ran past `--statement-timeout`, and kept their connections.

## Cause

Decisions had first call on every connection, oldest first, and each stuck one held its own for half of the time. Deferred triggers fire within `COMMIT` or `PREPARE TRANSACTION`, where the timer has stopped.

## Fix

Prepares, first tries of decisions, and retries are three lanes. A free connection goes to the least busy, and retries may have only an eighth. A decision that ends its connection waits without holding one.

That alone leaves a healthy decision behind every stuck one that has not been tried yet, as after a restart. So first tries take the oldest and the newest in turn, and wait only 20 ms for a lock while retries are queueing.

`SET CONSTRAINTS ALL IMMEDIATE` runs deferred triggers in a statement of their own.

## Test

`other_parts_carry_on_beside_many_stuck_confirms_even_after_a_restart` in `crates/cli/tests/e2e/postgres/calls.rs`, and `a_deferred_trigger_is_held_to_the_statement_timeout` in `hostile.rs`. Both fail without the fix.
Beside 100 stuck confirms, a sale of another item now takes 0.01 s.

## Cost

Many stuck decisions are each tried less often than once a second, and one that was only unlucky with a lock queues behind them. Decisions can use three quarters of the connections, where they could use all.

## Attack

Both original scripts hold. The lanes were read for two, three and four connections, and for a lane that is never served; nothing was found.
