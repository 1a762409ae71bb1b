# A slash in a password gets a URL refused

Found by a model testing the fixes to the PostgreSQL adapter and the outbox. It came with 0e54aa6d: a relay of 0.2.0 starts with such a URL.

**How it shows.** The relay exits with `the setting port is not supported, or not with that value; take it out`, although its URL has no port. The adapter shares that code.

**Promise.** What worked under 0.2.0 keeps working. `psql` would refuse this URL too, and the note on upgrading says to check that, but the error points elsewhere.

**Cause.** `Parameters::parse` (`crates/shards/src/postgres/url.rs:20`) drops a login that has a slash, so the user is read as the host and the start of the password as the port.

**Control.** With `%2F` the row is relayed.

**Fix.** A URL means what it does to `psql`, so it is still refused, but the error says to write the slash as `%2F`. If only digits, or nothing, come before the slash, the URL is a valid one for another host, and is read so.

**Test.** `slash_in_a_password_is_refused`.
