# A function's migration cut values, or aborted a sound transaction

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** At `repeatable read`, a time of day was stored as midnight long after `date` had become `timestamp`. At `read committed`, a call that fitted both versions was aborted for good.

**Cause.** The function's id came from the server's cache of names, and its types from an older snapshot. And only a failed `EXECUTE` was tried again, not a failed `PREPARE`.

**Fix.** Both come from one row. After any failure that a migration can cause, the function is looked up again, and the error stands only if the query is unchanged.
A commit is visible to snapshots just before the cache hears of it, so a look-up in which they disagree is a serialization failure, and is tried again.

**Cost.** None.

**Test.** `a_migration_that_commits_during_a_first_call_cuts_no_value_and_aborts_nothing` holds each step behind a lock while the migration commits.
