# Branches on MySQL

XA's users have MySQL, and [branches](branches.md) had only PostgreSQL. The protocol did not change: the submission is the decision, the first database is the arbiter, and only a marker proves a commit.
This entry says how each of those was fitted to MySQL. What is said of the server was tried on 8.0.33 and 9.6, which behaved alike, unless it says "read".

## One adapter's logic for both

An earlier MySQL shard, a3d366b5, ran stored procedures, and was left out. Its idea of a driver beneath the book and the tenure was kept. `crates/shards/src/sql` now has all that decides anything:
claims, checkpoints, quarantines, the matching of markers, and the rule that ends a branch. A database supplies a fence, a checkpoint and eight operations on branches.
The rules for pruning and for tombstones are the one thing written twice. PostgreSQL has them in SQL functions that its databases already hold, and MySQL in Rust. The same tests hold both.

## What the server does

| trap | what was seen | what follows |
| --- | --- | --- |
| a prepared branch stays with its session | not with `xa_detach_on_prepare`, new in 8.0.29, and on by default | a join refuses a session that has it off |
| a crash can leave XA and the binary log at odds | read, in the manual, of releases before 8.0.30 | 8.0.29 is taken only without a binary log. It has not been run |
| a `KILL` during `XA COMMIT` can roll the branch back | on 8.0.33 and 8.3, with the semisynchronous plugin loaded: see [the review](../reviews/branches-on-mysql.md) | before 8.4, that plugin is refused |
| MariaDB's `XA COMMIT` can succeed and commit nothing | from an earlier trial | it is refused by name |
| a deadlock rolls the branch back | every later statement fails with 1614, even in autocommit, and so does `XA END` | nothing can commit alone. The savepoints go too, so an ORM raises "SAVEPOINT does not exist" in place of the deadlock. The SDK therefore asks `XA END` whether to retry |
| `COMMIT`, `ROLLBACK` and DDL in a branch | all are refused with 1399 | no guard is needed. But an ORM's own rollback fails too, and would put a connection back in its pool with the branch open, so the SDK ends the branch first |
| a read-only branch | there is none, since each inserts its marker | |
| `XA START` after a plain read, with autocommit off | 1400 | the join is refused. Rolling back for the caller could drop a write, and the server does not say cheaply whether there was one |
| `XA RECOVER` without `XA_RECOVER_ADMIN` | 1401, "check your data for consistency" | the adapter names the grant. Ending a branch needs no privilege at all |
| a MyISAM table | its write stands, with only a warning at the rollback | the prepare rolls back to a fresh savepoint, which undoes nothing and gives that warning. The branch is then refused, so the mistake shows in its first test |
| a driver that reconnects | the marker would commit by itself, and say that a branch had | a session variable, set at the join, is required before the marker |

## The XID

It has two halves of 64 bytes, and must be given at `XA START`. A branch's name has 54 bytes and then a shard's name, of up to 128.

| option | why not, or why |
| --- | --- |
| a random XID, with the name in the marker, which the adapter reads uncommitted | no limit on names, and the marker could hold the time of the prepare. But `OPTIMIZE TABLE` on the markers waits for an orphan, and the adapter's read would wait behind that, for ever |
| **the name in the XID** | chosen. An orphan is ended without reading any table. The name is made at the first MySQL join, and the first shard's name must fit 64 bytes |

`XA RECOVER` lists a whole server. The ten bytes that are left hold a hash of the database's name. A random tag in a table would be shared by a copy on the same server, and a hash of the shard's name by a second cluster.
The list has no times, so an orphan's age counts from when the process first saw it. A restarted adapter waits up to 8 s more.

## Where a join finds the shard's name

On PostgreSQL it reads a table. On MySQL a read before `XA START` opens a transaction, and one after it fixes the snapshot before the application's first lock, which code written for repeatable read does not expect.
So the adapter writes the names into the text of a procedure. That also keeps the checks in one place for three SDKs.

The price is round trips, since drivers send one statement at a time: two to join, three to prepare and one to commit, where PostgreSQL has three in all. MySQL's rate has not been measured.

## One connection

With no functions to run, checkpoints and branches share a connection. The fence is then one named lock, and no second connection can reach another server. Each statement has a timeout, so there is no watchdog.
A marker is read with `FOR SHARE NOWAIT`, so "no row" cannot be said of a branch that is being committed, whenever `XA RECOVER` drops it.

## What was wrong at first

- PyMySQL reads an error's number as signed, so the procedures' 50100 came as -15436, and was not reported as `Invalid`. The test of mistakes took either kind of error, and missed it. It now takes only the right one.
- With GTIDs, which 9.6 has by default, MySQL itself refuses a MyISAM write in a branch. That hid the case in which it does not, so the tests' servers have none.
