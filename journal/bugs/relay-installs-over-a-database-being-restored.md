# A relay that meets a database before its dump is loaded hides lost jobs

Found in 0.2.0 by a model testing the outbox.

**How it shows.** Five rows are relayed after the cluster's backup and before the database's dump. Both are restored, with a relay running, as the guide advises for a cluster's restore. `psql -f` complains that objects exist, loads the rows, and exits with 0. The cluster has none of the jobs, all five rows stay `relayed`, and the relay logs nothing.

**Promise.** [The outbox](../../docs/guides/outbox.md#after-a-restore): a row that was relayed, and that the restored cluster does not know, becomes `in_doubt`.

**Cause.** The relay installs the outbox at every connection (`crates/shards/src/postgres/outbox/mod.rs:96`), and its first step begins generation 1 in the restored lineage (`relay.sql:14`). The dump's row of `gavel.outbox_relay` is then refused as a duplicate.
Generations are only counted, so the dump's rows of generation 1 pass for the current one's, and `outbox_unchecked` skips them (`relay.sql:146`). A row that named its lineage would not.

**Control.** With the relay started after the dump is loaded, all five are in doubt.

**Fix.** An outbox notes when it was made. A step that finds a row which was relayed before then begins a generation above all the rows', so each is looked for. That costs each step one look into an index. Naming the lineage in each row would not have started the check again.

**Test.** `relay_installs_over_a_database_being_restored`.

That fix [was later replaced](relay-misses-rows-of-a-dump.md).
