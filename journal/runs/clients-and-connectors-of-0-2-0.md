# The clients and connectors of 0.2.0 under faults

A model tested the release binary at c84d6e52 with PostgreSQL 15, on three cores of a busy machine.

## Found

- [A relay that meets a database before its dump is loaded hides lost jobs](../bugs/relay-installs-over-a-database-being-restored.md)
- [A Go shard does not notice damage to its file](../bugs/go-shard-serves-damaged-data.md)
- [A second `@-` gives an empty payload](../bugs/standard-input-named-twice.md)
- [The outbox can finish its check with a lost row unlisted](../bugs/outbox-list-of-doubts-is-not-whole.md)
- [A PostgreSQL shard with no timeouts can stay silent after a restore](../bugs/lock-wait-keeps-a-shard-silent-after-a-restore.md)
- [An adapter that never reached its database displaces its replacement](../bugs/cut-off-adapter-displaces-its-replacement.md)
- [The guide's HTTP worker cannot finish a job whose key is `.` or `..`](../bugs/guides-http-worker-cannot-finish-a-dot-key.md)

## What held

Six runs, of 13 minutes in all, had three replicas, two standalone gateways, two Go shards, a PostgreSQL shard in each mode with a synchronous standby, two relays, and Go and Python clients and workers.
Two also had `gavel worker` and a forked Python client. About 40,000 calls were answered `committed`.

| faults | |
| --- | --- |
| processes | killed, paused and asked to stop |
| network | cuts in one direction or both, 25% loss, resets |
| PostgreSQL | over 30 crashes and promotions, with the old primary dead, cut off or alive |
| cluster | 16 restores under load, with shards paused or killed around them, and each doubt settled from the shards' data |

The checker compared the answers with the shards' data, the workers' records and final reads. It found no half transaction, second effect, effect of a refused call, reused token or outbox row out of order, and no loss beyond a restore's. No process exited by itself.
With every doubt aborted on purpose, it reported 14 transactions.

- **Full disks.** A stock shard and two Go shards had their disk filled 25 times. All 15,342 transactions were applied once on each.
- **Damage to a stock shard.** In 180 starts with a file missing, cut short, old or with a flipped bit, it exited, gave an error, or read 50 sampled items rightly.
- **`pg_restore --clean` under a relay.** In 12 restores, all 18,000 rows ended as `relayed`. Without `--single-transaction`, the relay exited in five of six, and had to be started again.
- **The guide's HTTP worker** copes with a restored cluster's large tokens under jq 1.6.

## Not judged

The 5 s and the 2 s, since the machine was overloaded. Secured clusters. Failed syncs and power cuts under shards. The Rust SDK, except through the command.
Of the guides, only the Go shard and the HTTP worker were run as printed.

## Leads, all by reading

- A Go or Rust shard answers only after up to 256 messages. With a slow prepare, a whole burst could miss its vote timeout.
- Rust's `Ledger` goes on answering reads after its shard has been replaced or quarantined, since nothing clears `is_confirmed`. Go's does not.
- The adapter drops `--accept-data-loss` at its first reconnection, although the guide says that it holds while it is set.
- A shard that first joined after the backup is not named as silent, so `settle KEY abort` does not wait for it.
- `gavel.resend` keeps a row's id, so the row goes ahead of waiting ones of its concurrency key, and not to the end of the line.
- During a `pg_restore` with no single transaction, a restarted relay or adapter may serve before the user's tables are loaded.
- A Go shard with `AcceptDataLoss` across a restore was not tried.
