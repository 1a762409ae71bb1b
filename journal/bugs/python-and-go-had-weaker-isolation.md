# A branch in Python or Go could have weaker isolation than was asked for

**Found by** trying in these SDKs what a tester had found in Java.

**Cause.** A join runs a query, which takes PostgreSQL's snapshot. So at REPEATABLE READ, a function that began with `LOCK TABLE` did not see what the lock's last holder had written.
And when a joined SQLAlchemy session is asked for an isolation level, SQLAlchemy only warns.
A tester of these fixes found a third: a level that was set for one transaction, before `run_transaction`, went with the first try's rollback.

**Fix.** The first two are refused. For the third, a session's options are given again in each try, and a try whose level on PostgreSQL is below the first's is refused. The SDK notes whether the function's first statement was a `LOCK`, and checks the level before the prepare. It sees no SQL on a `*pgx.Conn`, so there the server looks in `pg_locks` for a table lock instead.

Beginning the branch again after the lock would keep such programs working. But that drops each `SET LOCAL` from before, such as a role for row security, and psycopg's asynchronous connection has no hook from which SQL can be run.

**Tests.** `test_no_try_has_weaker_isolation_than_the_first`, `test_a_lock_that_comes_too_late_for_the_snapshot_is_refused`, `test_a_branch_has_the_isolation_that_was_asked_for`, and the locks in `test_go_tries.py`.

**Cost.** On a `*pgx.Conn`, one more statement in the prepare's request. Above READ COMMITTED that reads `pg_locks`, and also refuses DDL and a `LOCK` that came later.
