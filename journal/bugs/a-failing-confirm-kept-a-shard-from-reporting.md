# A failing confirm kept a shard from all work after a restore

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** Unrelated parts were refused, since the shard had not said what it held.

**Cause.** The inventory waited for every decision that the adapter had.

**Fix.** After 3 s in which no decision gets done, the adapter starts over, and lists what the database holds. Forgetting the decision in place was rejected: a confirm that reports a cancellation may have committed.

**Cost.** As after a crash, a decision from after the backup is then in doubt.

**Test.** `a_confirm_that_keeps_failing_is_listed_and_stops_no_other_part`.
