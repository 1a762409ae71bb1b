# Another database's CA in the environment stops the outbox's relay

Found by a model testing the fixes to gateways and clients.

**How it shows.** With a URL that has no `sslmode`, `psql` and release 0.2.0 connect, and the relay does not, in three cases. It exits if `PGSSLROOTCERT` is set and the server has no TLS, or if that names no file. It tries for ever if `~/.postgresql/root.crt` does not vouch for the server. The adapter reads its URL in the same way.

**Promise.** [The URL is read as `psql` reads it](../../docs/guides/postgres.md#what-is-promised). The note on the change gives a working `psql` as the test before an upgrade.

**Cause.** A root file from the variable turns `prefer` into `require`, and `prefer` does not fall back to plain text after a failed check, as `psql` does (`crates/shards/src/postgres/server.rs:57`). If that strictness is meant, the note is wrong.

**Control.** With neither in the environment the row is relayed. The build before 10e683bd relays with both.

**Fix.** A CA from the environment counts only under `require`, if its file exists, and under the modes that verify. In the weaker modes `psql` connects whatever the check says, so the check protects nothing. Falling back to plain text as it does would only lose the encryption. The URL's own `sslrootcert` is as strict as in 0.2.0.

**Cost.** `PGSSLROOTCERT` alone checks nothing, and the log warns of a remote server. The value `system`, with which `psql` does demand a check, is still refused.

**Test.** `relay_refuses_a_server_that_psql_takes`, and `a_missing_file_in_the_environment_matters_only_where_psql_demands_a_check`.
