# A relay spoils a dump that is being loaded

Found by a model testing the fixes to the PostgreSQL adapter and the outbox. It came with 0e54aa6d: the case passes on 0.2.0.

**How it shows.** A relay connects after `pg_restore` has made the tables, and before it has loaded `gavel.outbox_relay`. The restore reports a duplicate key. Later relays exit with `more than one row returned by a subquery`, and new rows wait.

**Promise.** [The outbox](../../docs/guides/outbox.md) makes a job of each committed row. Under 0.2.0 the early relay exits and changes nothing.

**Cause.** `REPLACE_MISSING_ROW` (`crates/shards/src/postgres/outbox/table.rs:26`, `:129`) takes an empty table for a dump of the schema alone. Such a dump has the primary key, while one that is still loading does not.

**Control.** With no relay until the load is over, the next row is relayed.

**Fix.** The row is replaced only if the table has its primary key. Otherwise the relay changes nothing, and exits with an error that says to let the load finish.

**Test.** `relay_spoils_a_dump_that_is_being_loaded`.
