# A deferred trigger ran as the adapter's role

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** A function took a tenant's role for row security. Its deferred trigger charged every tenant.

**Cause.** `RESET ROLE` came before `SET CONSTRAINTS ALL IMMEDIATE`.

**Fix.** They are swapped.

**Cost.** A trigger that relied on the adapter's rights now fails, as it does from `psql`.

**Test.** `a_deferred_trigger_runs_under_the_role_that_the_function_took`.
