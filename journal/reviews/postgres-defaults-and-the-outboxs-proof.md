# Attacks on PostgreSQL's defaults and the outbox's proof

This reviews three decisions: [a row owns its job](../decisions/an-outbox-row-owns-its-job.md), [safe defaults](../decisions/postgres-safe-defaults.md) and [accepting one loss](../decisions/accepting-one-loss.md). All four finds came from reading the code, and each has a test that failed first.

## What broke

| | cause | fix |
| --- | --- | --- |
| An old word of `--accept-data-loss` covered a new loss | The word is a checksum of the quarantine's reason. The reason for a copy that was left held no number, so it never varied. The others hold the deliveries acknowledged, to which a restored cluster can go back | each such reason gives that number, and after a restore the lineage. Mending the text in the cluster serves every SDK at once |
| A row was `relayed` on another's job | A key that `gavel.enqueue` made needs no proof, and is known by its form. `'outbox-7-' \|\| md5(...)` had that form | the form is now exact: 11 digits of time, and a version 4 UUID. A column would be surer, but rows from before the upgrade would lack it |
| The outbox's upgrade never got past an autovacuum | An autovacuum gives way after `deadlock_timeout`, 1 s, and the upgrade waited 0.5 s. In the test it failed 11 times running, holding up callers each time, and nothing was relayed | it first waits for `SHARE UPDATE EXCLUSIVE`, which blocks no caller, for longer than that |
| A `VARIADIC` function "did not exist" if an argument with a default was left out | PostgreSQL matches it by names only if they are its first ones, and the last is marked `VARIADIC`, even if that is not the variadic one | mark the last. A gap gets a clear error. Filling it with the default's text was rejected, since a cached statement would miss a change to that |

## What held

- **Two relays, killed 27 times and paused, with replicas paused too:** 31,215 rows, of which 3,207 were sent more than once. All were relayed, and 31,215 jobs ran. An earlier run, with 41 kills, left none of 20,858 in doubt.
- **1,000 keys of 252 bytes** that were sent, not marked, and sent again with one deleted; then checked again as after a restore.
- **Eleven keys made from a tick's:** `gavel.enqueue` and the cluster agreed on each.
- **The server's log,** with every statement logged verbosely, in both modes: arrays, records and numbers that cannot be converted, a timeout, a payload of 900 kB, a missing function, and one that ends its own connection. No payload appeared.
- **Twenty ways to name a server beyond loopback,** such as an empty `sslmode`, `hostaddr`, a mapped IPv6 address, a decimal one, and a name with both kinds. Only `sslmode=prefer` connected.
- **Loads of a dump of 0.3.0's tables,** with an adapter and a relay started afresh every 0.15 s: `psql` with and without `--clean` and `--single-transaction`, and `pg_restore -j4` with and without `--clean`. None had an error.
- The existing tests that those decisions changed are as strict. Six of their new tests fail on 0.3.0's binary.

## Costs

The machine was heavily loaded, and the new build was a debug one against 0.3.0's release build, so these are rough. Both used a cluster of 0.3.0, twice each, in turn.

| | 0.3.0 | now |
| --- | --: | --: |
| relaying 30,000 rows with given keys | 2.8 and 1.5 s | 1.9 and 1.8 s |
| the quickest of 300 function parts, until applied | 5.9 and 5.9 ms | 7.9 and 7.8 ms |
| the quickest of 40, with a round trip of 40 ms to PostgreSQL | 219 and 215 ms | 218 and 219 ms |

So binding the payload added no round trip.

600 rows with given keys that came one at a time added 39 bytes each to a backup with 0.3.0's relay, and 81 now. A batch's record is made only when it commits, so the cluster grows with the rows, as it did, and not with retries.

## Left as it is

- An adapter exits, and does not wait, if a load has yet to show its `--schema`, as under `psql --single-transaction`. It installs nothing.
- An empty schema `gavel` that a person has made needs `--install`. Left in a unit file, that option also turns off the wait for a later load through `psql`.
