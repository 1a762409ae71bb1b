# X4: a dead shard delays transactions that need rows which its own have locked

Open. It cannot be removed, and has been made rarer.

## How it showed

A transaction names a healthy shard and a dead one. The healthy shard prepares, and holds the row. Another transaction names only the healthy shard, and needs that row.
On PostgreSQL it waits until the first has timed out, which is 30 s by default. The stock shard refuses it.

## Cause

A shard that has voted yes must be able to commit, so it keeps what it has reserved until the decision. The decision waits for the other vote, or for the timeout.

## Why it cannot be fixed

Some shard votes first, and the last one can die just after that. Until a timeout ends, nobody can tell it from a slow one that is about to vote yes. Meanwhile there are three choices:

| | |
| --- | --- |
| the healthy shard gives the row to the second transaction | then the first can commit on one shard alone |
| the first is aborted as soon as somebody else wants the row | then healthy transactions abort each other whenever they contend. The guarantees allow an abort only for a no, a timeout or a stale attempt |
| the second waits, or is refused | as now |

A shorter `vote_timeout_ms` shortens the wait, and aborts more transactions of shards that are merely slow. No value removes both.

## What has been fixed

That argument is about a shard that dies with a transaction under way. One that began when its shard was *already known* to be gone took locks too, for as long as clients kept naming that shard.

The state now has a circuit breaker. A shard that lets a transaction time out is sent the abort. If it neither reports nor claims in the next 5 s of service, a new transaction that names it and another shard gets `shard_unavailable`.
Any report or claim ends that. A closed connection is not taken as evidence, since each restart of a shard would then refuse work that only has to wait a moment.
Holding the other prepares back instead would break the order by which shards that lock avoid deadlock.

The cost: such a transaction is refused, where it used to wait and might have committed had the shard come back in time. The SDKs try it again.

## Test

`regressions/cases/dead_shard_holds_up_others.py`, which is expected to fail. Its shard is paused, and so still seems to be there.
`a_shard_that_is_known_to_be_gone_makes_no_other_shard_prepare_until_it_is_back`, in `crates/core/src/state/tests/transactions.rs`, failed before the fix.

## Attack

The breaker was read by somebody else. A resent key finds its transaction first, and every timeout sends an abort whose answer ends the refusals. A replica that lags can refuse for a moment longer, as it can after a quarantine.
But [a healthy PostgreSQL shard could pass for gone](a-busy-shard-passed-for-gone.md).

`a_dead_shard_keeps_a_row_locked…` now lets its shard come back between its halves. Its assertions are the same, and the shard is dead for both.
