# Branches: the submission is the decision, and the caller commits in order

A *branch* is a database transaction that the application has run and prepared on its own connection. Gavel is to decide it together with the others of its *attempt*, and to see that each ends, whatever becomes of the application.
This entry compares two working experiments, and then says how [the product](../../docs/guides/branches.md) differs from the one that won.

## The problem

A shard's work had to be a stored function, so an ORM's code could not take part. It was slow too: over two PostgreSQL servers, function parts had 0.32, 0.31 and 0.64 of embedded Narayana's rate at 1, 16 and 128 callers.
The aim for branches is 0.7, 1.0 and 1.2. A design that can tear a transaction loses, whatever its speed.

## The designs

In all of them an attempt has a random name. A name that came from the key would let one attempt's branch commit beside another's.

| | the steps after `PREPARE TRANSACTION` | who rolls back an orphan | commit |
| --- | --- | --- | --- |
| **adopted** | Each branch is an ordinary part. Its adapter finds it, saves a yes, and later commits it. The caller waits for `applied`: three rounds of the log, and two checkpoints | the adapter, which then votes no for that name | 16bd7e62 |
| **one round, together** | The entry that saves the transaction is its commit. The caller then commits both branches at once. The adapter ends what is left | whoever has *doomed* the attempt through the log, where the first entry about an attempt stands | e3b469c5 |
| **one round, in order** | The same, but the caller commits the other branches only once the first has committed | the same | e3b469c5 |

The callers, the fault test and the timing are in `experiments/branches` at those commits. The callers are in Go.

The experiment in one round changes no replica. The attempt's name, a UUIDv7, is the key of a job in the transaction, and dooming enqueues another job under that key. Keys already have the three rules that dooming needs:
the first entry stands, one that is too old to judge is refused, and after a restore one that the lost cluster may have taken is refused.
The adapter always votes yes, and the vote timeout is ten minutes, so the caller takes `saved` for `committed`. Each branch inserts a *marker* row, and only that row proves that a missing branch has committed.

## Faults

Eight callers moved money between two servers. A third of their attempts raced under a recent key, and at each step they stalled with a chance of 15% and gave up with 3%. Orphans were reaped after only 40 ms.
The checker reads both databases' ledgers, the sums, what is left prepared, and each attempt's job. The machine was very busy, and the data was in memory.

| | adopted | one round, in order | one round, together |
| --- | --- | --- | --- |
| adapters, leaders, databases, callers and the reaper killed or paused; two runs | 31,930 attempts, 136 faults: nothing torn, doubled or left, and every job right | 33,592 attempts, 139 faults: the same | not run |
| the control, which reaps by age alone | tore 1 of 22 | tore 1 of 84 | not run |
| one database goes back 0.5 s, as to an asynchronous standby | 84 torn, and its adapter stops | 103 torn, and its adapter stops | not run |
| a restore, with callers that wake while a person settles: torn, in three runs | 0, 0, 0 | **0, 0, 0** | **4, 1, 10** |
| the same: answered `committed`, and then rolled back whole | 0, 0, 0 | 4, 6, 5 | 1, 1, 0 |
| the same: left prepared | 0, 0, 0 | 2,016, 2,007, 2,001 | 2,020, 2,009, 2,013 |

No design survives a database that loses committed work. Both notice it, through the adapter's checkpoints.

**Committing together tears transactions, and only a restore shows it.** A caller's `COMMIT PREPARED` has no fence. It is told `committed`, and pauses. The cluster is lost, and the backup has no such transaction.
A person finds both branches prepared, and rolls the first back. The caller wakes, and commits the second. Committing in place of rolling back is no cure, since the caller may instead have been told `key_reused`.

**In order, the first database is the arbiter.** The caller touches no other branch until the first has committed, and whoever settles rolls the first back before any other. PostgreSQL lets only one of them end it.

Two costs of one round remain, both only after a restore:

- An answer of `committed` can be taken back, if no branch had committed yet. The adopted design answers only once all have. The product's SDK must not tell its program `committed` before the first branch has.
- **The experiment fills the servers with branches while the restored cluster is closed.** Callers keep preparing, are refused with `key_expired`, and the reaper is refused likewise. In the runs that counted them, all but 2 to 6 had begun after the restore. This was not foreseen.

## Speed

Each call updates one of 100,000 rows on each server, chosen by Zipf 0.99, and ends when both have committed. Every sync is on, and every trial's sums were right.
Three replicas, two PostgreSQL 15 servers and the callers shared 16 cores and one disk of an idle machine. Trials measured 3 s after 1 s. The two commits took turns, three times, and each run timed Narayana 7.2.2 with its journal.

| a second, in the three runs | 1 caller | 16 | 128 |
| --- | --- | --- | --- |
| bare `PREPARE`, with no log | 738, 855, 811 | 5,077, 5,503, 5,402 | 3,099, 3,368, 3,383 |
| Narayana, six runs | 370 to 437 | 2,731 to 3,126 | 1,954 to 2,535 |
| adopted | 92, 107, 98 | 928, 1,030, 985 | 1,036, 1,076, 1,167 |
| one round, in order | 197, 246, 216 | 1,946, 2,117, 2,093 | 1,558, 1,765, 1,709 |
| one round, together | 277, 276, 275 | 2,481, 2,282, 2,225 | 1,784, 1,917, 1,714 |

| share of Narayana's rate in the same run: median, and worst | 1 caller | 16 | 128 |
| --- | --- | --- | --- |
| bare | 1.88, 1.86 | 1.92, 1.86 | 1.39, 1.33 |
| adopted | 0.23, 0.22 | 0.36, 0.34 | 0.46, 0.44 |
| **one round, in order** | **0.53, 0.50** | **0.67, 0.65** | **0.81, 0.71** |
| one round, together | 0.67, 0.63 | 0.83, 0.71 | 0.81, 0.81 |

A lone caller's p50 was 1.2 ms bare, 2.4 under Narayana, 10.2 adopted, 4.6 in order and 3.6 together. Always in the same order of trials, "in order" ran first on fresh servers, so some of its gap to "together" may be that.
At 128 callers every system waits for the hottest row, so the rate follows how long a lock is held.

## The choice

**One round, in order.** It has about twice the adopted design's rate, and tore nothing. It misses the aim at every size, but the adopted design cannot get near: its three rounds alone take longer than Narayana's whole call.

The experiment also does work that the product need not. These gains are not measured:

- the log still carries votes and a decision, and a job with its dispatch and result, and those entries space out the callers' own;
- each adapter saves two checkpoints, and looks up each marker by itself, on the servers that the callers are waiting for.

Against that, it never deletes a marker, and its first branch inserts one in a round trip that it makes anyway.

## From the experiment to the product

The experiment kept the caller in order, and not the adapters. The second shard's adapter could commit while the first was down and the caller dead, and then no database was the arbiter.
The first plan for restores was therefore a command that reads every database's markers, and needs every branch's name to list all its shards. **In the product the adapters keep the order too:** one that finds its branch still
prepared asks the first shard, through the log, and follows the answer. A restore then needs no person and no doubts. The question costs three rounds, but only a branch that its caller has left pays that.

An attempt's name is `UUIDV7.LINEAGE.FIRST`. A restored cluster dooms what was begun for it, and says `key_expired` of the rest, which ends the filling of the servers.

### Markers

| question | options | chosen, and why |
| --- | --- | --- |
| who says that a late `PREPARE` cannot commit, once the first shard has answered "rolled back" | prepare the first branch before the others, which adds a sync to every call; or a *tombstone* in the marker's place | the tombstone. The marker's primary key makes the two exclude each other |
| when a marker may go | when every shard has applied the transaction, which needs a new field in deliveries; or by age | by age, but only once a checkpoint has its part: a caller's slow clock would otherwise make a commit look like a loss. A *horizon* for each lineage turns "no row" into "unknown" for what has been pruned |
| a delivered commit with no marker and no branch | stop the adapter, as for a lost function part; or leave that one part unacknowledged | leave it. Any client can submit a name that it never prepared, and must not be able to stop a shard so |
| where the join reads the shard's name | `gavel.shard`; or a table of its own | its own. A prepared branch keeps its read lock, so an upgrade of `gavel.shard` would wait for an orphan that only the upgraded adapter could end. It also leaves the tables' format as it was |
| how often markers are matched | at each delivery; or in batches | every 20 ms, since each batch costs a checkpoint, whose sync the callers' own wait behind. The interval was reasoned, and not swept |

[A review](../reviews/branches.md) then changed two things here: markers do not age while the cluster is silent, and a restored cluster delivers every open commit again.

### The application's own mistakes

Code that is moved into a transaction usually has a `commit()` in it, which would commit one database's share alone. Each library has its own way to forbid that, and `database/sql` has none.
So the database does it: a join declares a cursor `WITH HOLD` over a function that raises. A commit must run such a cursor, and fails. The prepare closes it first, which fails in turn if the transaction has been rolled back or has failed.
In autocommit the declaration itself fails. One mechanism thus covers four mistakes, at the price of a round trip for each join, which most drivers make anyway for `BEGIN`.

A `with` form was left out. A `with` block cannot be skipped for a key that has an outcome, nor run again after a deadlock.

### What was wrong at first

- **A fallback hid a bug.** With SQLAlchemy's asyncio sessions the SDK's own `COMMIT PREPARED` always raised a `TypeError`, and the test passed, because the adapter committed 200 ms later. The libraries' tests now stop the adapters first.
- **An aborted completion was returned as an outcome,** as `transact` does. A handler that ignored it would return normally, and an attempt that had lapsed and been reinstated would then succeed with none of its SQL. It is raised now.

Four bugs were then planted in the Python SDK, and a test caught each: committing in reverse order, rolling back a branch in doubt, saying `committed` before the first branch has, and leaving out the cursor's `WITH HOLD`.
An adapter that takes every shard for the first was caught too: it tore a transaction in a restore.

### Speed

`scripts/versus-xa` repeats the comparison above with the product and the Go SDK. It has been run only once at these sizes, for 2 s a trial, with a debug build, on a machine whose load was twice its cores. So these are signs, and no result:

| share of Narayana's rate | 1 caller | 16 | 128 |
| --- | --- | --- | --- |
| bare | 2.85 | 2.24 | 1.70 |
| branches, with keys that the SDK makes | 0.82 | 0.87 | 0.75 |
| branches, with the caller's keys, each of which is read first | 0.66 | 0.88 | 0.81 |
| function parts | 0.50 | 0.63 | 0.91 |

A branch on the second database holds its locks through four syncs in a row: the prepares, the log, the first commit and its own. Bare `PREPARE` has two. At 128 callers, where the hottest row sets the rate, that order is the cause of the miss.
Python prepares its branches one after another, where Go prepares them at once.

[MySQL](branches-on-mysql.md) came later.
