# An event trigger can stop the PostgreSQL adapter

Found by a model testing the fixes to the PostgreSQL adapter and the outbox. It came with 0e54aa6d: the case passes on 0.2.0.

**How it shows.** A database logs its DDL to a table that the trigger names without a schema. The adapter exits with `relation "ddl_log" does not exist`. When it was started beside a serving adapter of 0.2.0, that exited too, and the shard had none.

**Promise.** What worked under 0.2.0 keeps working, and [to replace an adapter, you start another](../../docs/guides/postgres.md#what-is-promised).

**Cause.** `Database::open` (`crates/shards/src/postgres/database.rs:74`) pins the path before the DDL, and event triggers inherit it. `take_over` (`:112`) commits the takeover before it tries the upgrade, so any upgrade that fails ends the old adapter.

**Control.** It serves if the trigger names the schema.

**Fix.** The adapter's and the relay's DDL runs with those schemas of the role's own path in which only the role, its members and superusers may create, or own a function, an operator or a type. The takeover and the upgrade are one transaction. The role's whole path was rejected, since the trigger would then run a planted overload with the adapter's rights.

**Cost.** A trigger that relies on a schema in which lesser roles may create, as `public` is by default in PostgreSQL 14, still needs a path of its own.

**Test.** `event_trigger_stops_the_adapter`.
