# The adapter and the relay checked PostgreSQL's certificate less often than psql does

The guide admitted that no certificate is checked by default. The model that took that up found the rest.

**How it showed.** With `PGSSLMODE=verify-full`, or a `~/.postgresql/root.crt`, `psql` refused a server that the adapter served from.

**Cause.** Only the URL's own `sslmode` and `sslrootcert` were read. The form `host=db` took neither of the modes that verify, nor any variable.

**Fix.** Both forms now take `PGSSLMODE`, `PGSSLROOTCERT`, `PGCHANNELBINDING` and that file.

**Why the default stays.** Refusing an unchecked server beyond loopback would stop every adapter whose URL follows 0.2.0's guide, such as `postgres://me@db-1,db-2/shop`, at its upgrade and with prepared transactions holding their locks. It would also give a URL another meaning than it has for `psql` and for the application beside it.
Checking against the system's roots would refuse private and self-signed certificates, and under `prefer` anybody in between can avoid a check by offering no TLS. So that stayed a known issue, until [a URL beyond loopback had to give an `sslmode`](../decisions/postgres-safe-defaults.md).

**Cost.** An adapter whose environment asks for a check that its server fails no longer connects.

**Test.** `a_server_is_checked_whenever_psql_would_check_it`, and `keywords_are_read_and_filled_in_as_a_url_is`.
