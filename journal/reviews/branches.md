# An attack on branches

Somebody who had not written [branches](../decisions/branches.md) read the code behind each promise in [their guide](../../docs/guides/branches.md), and aimed at what they read.
Every find below was reproduced on real replicas and PostgreSQL, and has a test in `sdk/conformance/test_branches*.py` that failed before its fix.

## What broke

| promise | how it broke | fix |
| --- | --- | --- |
| all or none | **An ORM's hook wrote to a session that had been flushed.** The row was dropped in silence, and the call said `committed` | sessions are flushed in rounds, until none has changes |
| all or none | **Code that rolls back and starts over,** as an upsert by hand does, committed on one database. The guard is a cursor, which the rollback takes with it | the libraries' commits are refused too, for as long as they are joined. Go's `Join` no longer gives a connection that can begin a transaction |
| jobs start once all branches have committed | **After a restore, `applied` came for a branch that was still prepared,** and even for one that was lost | below |
| markers outlive a lost cluster | The adapter went on pruning while the cluster was down. A restore that took over 10 minutes, as most will, found the first shard's record gone | markers age only up to the last time that the cluster was heard |
| a missing branch is never taken for committed | After `--accept-data-loss`, that process wrote off every later missing branch too, and its jobs started | only numbers that the loss covers are written off |
| no lock outlives its application | If the first shard was removed, the others asked it for ever | its removal counts as "unknown", so they go by the cluster's answer |
| no lock outlives its application | In Go, returning with rows still open hung the call, with its locks held | the attempt closes them, as a `sql.Tx` would |
| a restore needs no verdicts | A question that was open in the backup became a doubt. So could one that had been answered with a no | a restore aborts open questions, and every answer is a yes |
| | A `KeyboardInterrupt` during `COMMIT PREPARED` was swallowed, and left the connection in autocommit. A cancellation while one connection was released left the others joined | the first closes that connection, and the second releases all |

The test of a question that cannot be answered shows only that its vote is a yes. No test holds a no in the adapter at the moment of a loss.

## `applied` after a restore

An inventory reports one number, and the cluster took every commit below it for done. That is true of a shard that works in order. The adapter acknowledges branches in any order, and closes the gaps for its inventory.

| option | why not, or why |
| --- | --- |
| list pending commits in the inventory | they are in memory only, and one from after the backup would become a doubt |
| report the gaps | a new field, and the checkpoint that closes them may be saved without the report arriving |
| hold the inventory back until old branches have ended | ending them needs questions, which need the first shard's inventory |
| **deliver again every commit that the backup has open** | chosen. Only a marker can then acknowledge one |

Its price is that the marker may have been pruned, since a backup is usually older than 10 minutes. So for a lost lineage, no row and no prepared branch, at or below the horizon, means committed.
That would excuse a lost branch too, so the adapter writes a row for each loss that it finds, which is never pruned.

## What held

- Shard names with dots, colons, quotes, backslashes, `%s`, `$1` and 128 bytes of ASCII or not, with psycopg and SQLAlchemy, and ended by the adapter.
- 500 cancellations at random moments with psycopg, 500 with SQLAlchemy, and 600 keyboard interrupts: nothing torn, nothing left prepared, and no `committed` that was false.
- Two restores in a row under load, from one backup or from a backup of the closed cluster, with either adapter down across both or neither: eight runs, with nothing torn, taken back or in doubt.
- Against a cluster of 0.3.0, the adapter stops and says to upgrade, and a join is refused before anything is prepared.
- Go's errors for a commit, a rollback, the wrong database and a lost job.
- Django with server-side binding, and with its connection closed in the function.

## What that attack left, and a later pass did

**SQL after a `ROLLBACK` that is sent as text.** The lost guard fails the prepare, so it seemed that the call could never say `committed`. It could: a conflict came before the prepare,
the function was called again, and the second attempt committed beside the stray write. Go did the same after `Begin` and `Rollback` on a joined `*pgx.Conn`.

| option | why not, or why |
| --- | --- |
| make the session read-only | it would outlast the rollback, but leak through a pooler |
| a savepoint at the join | it shows even of a failed transaction whether it is the joined one. But every branch would pay for a subtransaction, at a cost that was not measured, and SQLAlchemy rolls back by itself after a conflict in a flush |
| **refuse a statement on an idle connection** | chosen for Python. It takes no round trip. Go sees no statement of pgx's, and no status of `database/sql`'s |
| **look for the guard after a failure, and do not retry without it** | chosen for Go. Only a failed attempt pays |

What neither sees [was fixed later](../bugs/committed-after-a-rollback.md).

**Hooks ran before the later connections were released.** Now all are released first, and Django's hooks are held back for that. A SQLAlchemy session runs its hooks in the midst of its commit, so
[later sessions are still busy](../../docs/known-issues/hook-finds-a-later-session-busy.md). Holding `after_commit` back too would run it after `after_transaction_end`, and on expired objects, which hooks do not expect.

**[An orphan in doubt](../../docs/known-issues/orphan-in-doubt-is-only-logged.md)** is marked. The cluster has no transaction for it, so the adapter would need a new way to report it.

## Left open

- Skewed clocks were reasoned about, and not tried. A caller's slow clock shortens the life of its markers, which can leave a branch in doubt after a restore, but not tear one.
