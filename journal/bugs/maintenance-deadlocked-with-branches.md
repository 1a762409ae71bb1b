# Maintenance deadlocked with branches

**Found by** testers, twice. Both lasted until a person ended a session.

**On MySQL,** two shards got the same `ALTER TABLE`, and two transfers each waited behind one of them. A join shortened only the timeout for rows, and that for tables is a year.
Both are now shortened, and both restored. At first that was done for every SDK, and a tester showed that 0.4.0's then kept the short one on pooled connections after a failed try.
So it is done only for an SDK that joins with a null identity, which an older adapter accepts too. The identity is checked before the prepare.
The tester also found that upgrading the adapter under load then spoiled connections for good: a variable that is first set to null holds text, which no timeout takes. Every read of one is now cast.
Test: `test_a_branch_that_waits_for_a_table_is_made_again`.

**On PostgreSQL,** a `REINDEX` waited for a branch that was left. A new adapter had to rewrite `gavel.branch_settings` before it ended any branch, and that write waited for the `REINDEX`.
It now goes on if the table is locked, and tries again at each sweep. Test: `test_a_new_adapter_ends_a_branch_that_a_reindex_waits_for`.

Neither costs a round trip.
