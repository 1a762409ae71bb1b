# A prepared transaction that was missing still counted as a yes, or as applied

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** Three ways, each with half of a transfer committed. A database that was moved with `pg_dump` repeated a saved yes. If the restore's transaction id equalled the checkpoint's, the part passed as committed.
And after a cluster's restore, one that had been rolled back by hand was left out of the inventory, and so read as applied.

**Cause.** `gavel.votes` was believed without `pg_prepared_xacts`, and nothing told a transaction that the adapter had ended from one that had vanished.

**Fix.** The adapter writes the decision to `gavel.settled` before it ends a prepared transaction. A yes that is neither prepared nor ended as that row says is *missing*. That is checked at each start, and before a repeated yes or an inventory is sent.
With one missing, the adapter claims position 0, so that the cluster quarantines the shard, and commits nothing more on a vote that it has already heard.
An id is believed only if both rows have the `xmin` that they name. A restore writes them in one transaction, or in the opposite order.

| also weighed | why not |
| --- | --- |
| the server's identifier and the table's oid in the vote | clones of one image share both, and it says nothing of an end by hand |
| a row inside each prepared transaction | it cannot tell the adapter's abort from a dump, or its commit from a person's |
| vote no, or wait for the decision | a yes that is already in the log would still commit the other half |

The first version took every prepared part for missing, because `pg_prepared_xacts` has a column `prepared` too. The existing tests caught it.

**Cost.** One more statement for each decision in prepared mode, with no wait for the disk; not timed. Ending a prepared transaction by hand now needs `--accept-data-loss`, even if it went the right way.
The tables are format 5. The upgrade must take whatever had ended under an older adapter for that adapter's work.

**Test.** `a_yes_is_not_repeated_for_a_prepared_transaction_that_has_gone`, `a_missing_prepared_transaction_whose_vote_was_heard_is_aborted_once_the_loss_is_accepted`,
`a_part_that_was_ended_the_wrong_way_by_hand_is_not_applied_after_a_restore` and `the_tables_of_0_2_0_are_upgraded_with_parts_at_every_stage`.
