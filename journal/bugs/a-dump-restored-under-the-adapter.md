# A dump that was restored under a running adapter went unnoticed

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** After `pg_restore --clean`, ten applied commits were gone. The next transaction was applied, and a restarted adapter served too.

**Cause.** The database was judged only when a connection was lost, and a restore ends none. The next checkpoint wrote the position from memory over the evidence.

**Fix.** A checkpoint succeeds only over the row version that its connection last wrote, known by its `xmin`. Otherwise the adapter starts over, and the cluster judges.
Comparing the position and receipts, as first suggested, is not enough: a dump from the same position undoes work that the next checkpoint is about to cover.
A confirm or cancel commits before any checkpoint, so it first checks that its try's vote is there.

**Cost.** One index look-up for each confirm or cancel; not timed. A restore of the user's tables alone cannot be seen.

**Test.** `a_dump_that_is_restored_under_a_running_adapter_is_quarantined` and `no_cancel_runs_in_a_database_that_was_restored_from_before_its_try`.
