# A PostgreSQL shard with no timeouts can stay silent after a restore

Found in 0.2.0 by a model testing the PostgreSQL shard.

**How it shows.** One part is prepared, and a second, with no declared keys, waits for its row. The cluster is restored. Well past both vote timeouts, `gavel cluster doubts` still names the shard as silent, `settle` is refused, and the adapter has logged nothing.

**Promise.** [The guide](../../docs/guides/postgres.md#what-is-promised): after a restore the adapter refuses the parts that have not started, and lists the rest.

**Cause.** `wind_down` (`crates/shards/src/postgres/book/inventory.rs:12`) leaves running prepares alone, and `take_inventory` (`:39`) waits for them. This one waits for a prepared transaction that only a verdict can end, and the verdict needs the inventory. The prepare is never cancelled.

**Control.** With the default timeouts, the shard reports within about a second, and the doubt is settled.

**Fix.** The same as for [a failing confirm](a-failing-confirm-kept-a-shard-from-reporting.md). Starting over ends the waiting function.

**Test.** `lock_wait_keeps_a_shard_silent_after_a_restore`.
