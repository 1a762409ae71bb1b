# An adapter installed its tables under a running pg_restore

A model checking the fixes to the PostgreSQL adapter suspected this from reading.

**How it showed.** One that started while the schema was dropped made it afresh, which the dump's own then clashed with.

**Cause.** Missing tables were taken for a first start.

**Fix.** While `pg_restore` is connected to the database, an adapter waits unless its row is one that an adapter wrote. So it also serves nothing before the user's tables are loaded, and a load of other tables stops no shard.

**Cost.** A first start waits for any `pg_restore`. A load through `psql` is not recognised.

**Test.** `an_adapter_waits_for_a_load_of_its_tables_and_for_no_other`.
