# Trying the fixes to PostgreSQL, backups and identity

A model that did not write 0e54aa6d, b0695c0f or d05244e4 read most of their changes, and tried them on real processes with PostgreSQL 15. Only the finds were repeated.

## Finds

Each is new since 0.2.0.

- [An event trigger can stop the adapter](../bugs/event-trigger-stops-the-adapter.md).
- [A relay spoils a dump that is being loaded](../bugs/relay-spoils-a-dump-that-is-being-loaded.md).
- [A slash in a password gets a URL refused](../bugs/slash-in-a-password-is-refused.md).

## What was tried

| fix | tried | result |
| --- | --- | --- |
| a restore under the adapter | `pg_restore --clean`, then `--accept-data-loss` | quarantined, and then served with nothing left prepared |
| a missing or rolled-back prepared transaction | the load below, for false alarms | none. A real loss was not tried |
| a database that goes back with the cluster | a shard that joined before the backup, and one that joined after | both quarantined |
| the outbox's lost rows | rows with many options, relayed by 0.2.0 and checked after a restore; a drill | only the lost row was in doubt, and the drill was refused. A key that another job took was not tried |
| rows that wait in silence | a relay during a load | the second find. Knex and EUC_JP were not tried |
| URLs | `?port=`; a slash in the password | the first held; the third find |
| migrations | an argument changed from `int` to `numeric` under the adapter | 1.5 arrived whole |
| the order of tries | reserve mode in the load below | each effect happened once. The order was not checked |
| planted functions and deferred triggers | a planted `to_jsonb`; `SET LOCAL ROLE`; an event trigger | the first two held; the first find |
| pipes and joined backups | a FIFO, a link, `cat` | refused |
| chains | a gap; `--since` a backup that a restore had lost; a drill's `--since` a live backup | refused |
| `restore` beside running replicas | a replica that is in the backup and in `--peers` | refused. One that joined later was not tried |
| lasting witnesses and early replicas | only read | |
| identity | a gateway and a worker in a drill; commands given both clusters' addresses | the drill's gateway became ready, and all four commands went to the live cluster. A live gateway that meets a drill was not tried |

**Under load.** Eight callers sent 2,369 transactions through three replicas, to a shard in prepared mode and one in reserve mode. The first also wrote to an outbox.
The adapters and the relay began as 0.2.0's, and were replaced. Then came 19 faults: killed and paused replicas, adapters or relays, crashes of PostgreSQL, and `VACUUM (FULL, FREEZE)`. No link was cut.
No answer changed, and both databases had exactly the 1,659 commits. Each had its job, and nothing stayed prepared or reserved.

## Changes to existing tests

None was eased without cause.

- The dump test in `recovery.rs` is stricter: the transaction must not commit either.
- `promises/incidents/archives.py` now demands that `verify` refuse increments without their whole backup, as intended.
- The witness's fuzz test compares only the mark's frame, and is as exact about that. It checks nothing of a damaged seal.
- The drill's test no longer waits for `cluster status` to fail, and asks a replica instead. So it no longer shows that `status` does not report a drill as the live cluster. It still shows that for `job submit` and `backup`.

## Leads, from reading

- The adapter compares only the cluster's name before a takeover, so one that reaches a drill or a namesake may displace the live one.
- The adapter's upgrade alters its tables after the takeover, so a running `pg_dump` may leave the shard with no adapter until it ends.
- An adapter that reconnects during a slow `pg_restore --clean` may install its tables under the load.
- A URL in the form `host=db` ignores `PGPORT` and the like, unlike `psql`.
- A drill that 0.2.0 restored has the live cluster's identity after an upgrade.
