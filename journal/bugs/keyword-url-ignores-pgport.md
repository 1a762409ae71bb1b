# A `--url` of keywords and values ignores `PGPORT`, and can lead to another server

Found by a model testing the PostgreSQL adapter.

**How it shows.** Two servers have the same database. With `PGPORT=5433`, `psql 'host=127.0.0.1 user=postgres dbname=shop'` reaches one, and an adapter with that `--url` applies its parts on the other.

**Promise.** [PostgreSQL](../../docs/guides/postgres.md#what-is-promised): the URL is read as `psql` reads it, and `PGPORT` fills in what it leaves out. This is [a fixed bug](a-url-led-to-another-server.md) in another form.

**Cause.** The keyword form goes straight to the driver's own parser, and skips `Parameters` (`crates/shards/src/postgres/server.rs:43`).

**Control.** With the same settings as a URL, nothing is applied on the other server.

**Fix.** Both forms go through `Parameters`, as [for certificates](adapter-checked-less-than-psql.md).

**Cost.** None.

**Test.** `keyword_url_leads_to_another_server`.
