# A database's URL led to another server than it does for psql

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** With `HOST/DB?port=N`, work was applied on port 5432.

**Cause.** The driver appends the query's `host` and `port` to the authority's, where libpq replaces them. It also takes an `@` in the query for the end of a password, and reads no `PGPORT`.

**Fix.** `url.rs` resolves the URL by libpq's rules, and hands the driver each setting once. Lists of unequal length are refused. The driver has no way to take a host out again, and general URL parsers take no list of hosts.

**Cost.** An adapter that reached the wrong server by such a URL now reaches the named one.

**Test.** `a_port_in_the_query_takes_the_place_of_the_hosts` and `a_url_leads_where_it_leads_psql`.
