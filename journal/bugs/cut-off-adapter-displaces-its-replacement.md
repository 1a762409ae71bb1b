# An adapter that never reached its database displaces its replacement

Found in 0.2.0 by a model testing the PostgreSQL shard.

**How it shows.** An adapter's packets to the database are dropped from its start. A second is started, and serves. When the network heals, the first takes over, and the second exits with "another process has taken the name".

**Promise.** [The guide](../../docs/guides/postgres.md#what-is-promised): to replace an adapter, start another; the old one can change nothing from then on, and exits.

**Cause.** `serve_from` (`crates/shards/src/postgres/mod.rs:173`) lets any process that has never held the database take it, however long ago that process started.

**Control.** If the first adapter had served before the cut, it exits, and the replacement goes on.

**Fix.** A takeover records when its process started: the server's time, less the process's age. One that started before the holder is refused. A holder whose start is in the future is disregarded, so a clock that was set back locks nobody out.

**Test.** `cut_off_adapter_displaces_its_replacement`.
