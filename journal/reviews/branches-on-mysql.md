# An attack on branches on MySQL

By somebody who did not write [them](../decisions/branches-on-mysql.md), on a busy machine, with real servers.

## What broke: a KILL tore a transaction

The adapter's fence ends its predecessor with `KILL CONNECTION`, and operators kill slow statements. So the question was what an interrupted `XA COMMIT` leaves.
One run in a table of steps and interruptions ended with neither a prepared branch nor its row. That looked like a read which had come too early. It was not: the branch had been rolled back.

A loop then prepared a branch, sent `XA COMMIT`, and killed the statement or its connection up to 3 ms later. The loss came with error 3100, a failure of the `before_commit` hook.

| release | semisynchronous plugin | binary log | branches lost, of those killed |
| --- | --- | --- | --- |
| 8.0.30 | loaded | on | 0 of 472 |
| 8.0.33 | loaded | on | **82 of 1,549** |
| 8.0.33 | none | on | 0 of 755 |
| 8.0.33 | loaded | off | 0 of 745 |
| 8.3.0 | loaded | on | **27 of 494** |
| 8.4.0, 8.4.2, 9.0.1, 9.3.0, 9.6.0 | loaded | on | 0 of over 490 each. Error 3100 still comes, and the branch stays prepared |

The plugin was only loaded, and never enabled. The guide recommended it for failover. With the tellers on 8.0.33, 20 s of such kills tore two of 787 transfers.

| option | why not, or why |
| --- | --- |
| a fence with no `KILL` | others' kills would still tear |
| refuse all releases before 8.4 that have a binary log | that is 8.0's default, which lost nothing |
| **refuse the plugin before 8.4** | chosen. The adapter checks as it starts, and every join and prepare does too, since a plugin can be loaded at any time. Later servers run no such query |

This also refuses 8.0.30, and the releases of 8.0 after 8.0.33, which may have the fix. conda-forge has none of the latter to try. Other plugins with that hook, such as Group Replication's, were not tried.

## What held

Tellers in Go and Python ran on two servers, for 20 s of each fault. The checker then compared databases, answers and jobs.

- On 9.6: `FLUSH TABLES WITH READ LOCK` for up to 3 s; `super_read_only`; `mysqldump`; kills of every XA statement; crashes aimed at `XA PREPARE` and `XA COMMIT`; and three new adapters at once, ten times, of which one was left each time.
- On 8.0.33 without the plugin: those kills, and clean shutdowns.
- A function that swallowed a deadlock, of rows or of metadata locks, or a timeout under `innodb_rollback_on_timeout`, also within a procedure's handler. Each was repeated, and took effect once.
- By reading only: the scanners of SQL, SQLAlchemy's rollback hooks, and long functions. A name that is made at the join is good for as long as a key, a day by default. Its marker's 10 minutes do count from the join.

## The fault tests' earlier failures

- A Python teller had exited with 1. Its main thread only imports, starts threads and waits. That run began 24 s before a rebase rewrote the teller and the SDK beneath it, and the third teller is never replaced, so a failed start shows only at the end. That is the likely cause. Its stderr was not kept.
- With an orphan timeout of 100 ms, nothing had committed for 30 s, at a load of over 300. With two such tests on two cores, at a load of 160, the longest wait was 6.7 s, and a commit took under two attempts on average. The test is unchanged, and needs a machine that can prepare a branch in about that timeout.
- With Java's teller, that test failed once at its very first wait, at a load of 400, which includes the start of three JVMs. A run that timed the waits, at a load of 320, took 16.5 s for the first and at most 4 s for the other 32.
