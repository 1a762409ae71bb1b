# X4: a dead shard delays transactions that need rows which its own have locked

Open. It cannot be removed, though it could be made rarer.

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

## What that argument does not cover

It is about a shard that dies with a transaction under way. A transaction that begins when its shard is *already known* to be gone takes locks too, and need not.
It could be refused, but then each restart of a shard would refuse work that now only waits a moment. Or its other prepares could be held back, but shards that lock in order
avoid deadlock because every shard gets its prepares in the log's order. Neither was tried. So as long as clients keep naming a dead shard, each such transaction holds its rows for its own timeout.

## Test

`regressions/cases/dead_shard_holds_up_others.py`, which is expected to fail. Its shard is paused, and so still seems to be there.
