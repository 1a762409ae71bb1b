# Review of the shards' receipts, the PostgreSQL shard, and what surrounds a node

By a model that wrote none of it. The designs are [receipts](../decisions/shard-receipts.md), [poolers, silent servers and passing errors](../decisions/postgres-connections-and-conflicts.md),
[keys and values](../decisions/nothing-is-dropped-at-the-edge.md) and [logs, names and signals](../decisions/what-surrounds-a-node-cannot-stop-it.md). Each fix has a test that failed before it.

## What broke

| fault | cause | fix |
| --- | --- | --- |
| **A sound shard was quarantined, as holding work that the cluster had lost,** if it was upgraded before its cluster and had a delivery unreported at the switch: 2 of 2 runs under load. `--accept-data-loss` does not lift that | 0.1.0 gives deliveries no time, so the receipt held 0, which matched nothing | such a receipt is judged by its number alone |
| **A primary whose standby had been promoted was never left once it was full.** That is its usual fate, since every program's commits hang there | its timeline was read on a new connection | it is read on the shard's own, at the start |
| A Go type that decodes itself with `UseNumber`, which worked at 0.1.0, got floats whenever the payload had a run of 16 digits | the walk that restores floats went into it | it stops at a `json.Unmarshaler` |
| A Go shard whose log nobody read stopped at a fenced message, and a shard or worker stopped looking for a gateway | both log on their own loops | a line is waited for 100 ms at most. A plain queue would lose the last lines at exit, which can name lost data |
| A cut result passed for whole in a transaction's history, which is all that the console shows of votes | | it is marked |
| Bytes that are not UTF-8 still became U+FFFD in a history, a reason and the command's tables | | they are written as `\xff`. Base64 would have made a reason with one Latin-1 letter unreadable |
| With `--data a/b/c`, all new, the entries for `a` and `b` were never synced, by a replica or a Rust shard | only certificates had the whole rule | one function, in `crates/folders` |

## What held

All on real processes under load, with a PostgreSQL shard and a stock shard in every transaction, and their rows compared with the answers.

| trial | result |
| --- | --- |
| three runs of 70 s, two of them begun on 0.1.0 and upgraded under load. Both modes; one `serializable`. Adapters, replicas and servers killed and paused, backends ended, and 20 promotions of a synchronous standby beside a dead, frozen or living primary | 17,349 commits, each applied once. No quarantine |
| a group of one set back with its witness, eight times, with its shards paused meanwhile | both shards quarantined each time, and no wrong `applied` |
| twelve restores, eight of them the guide's remedy for that, with shards and the server restarted at random | every shard served again, with nothing left held |
| PgBouncer in session mode, killed three times; and reloaded into transaction mode | right rows. After the reload the adapter exits, and names the pooler |
| one name for three replicas and a dead address, each replica paused in turn, with Go and Python clients, a worker, a shard and a gateway | the slowest call took 0.28 s |
| full pipes on both outputs of an adapter, a worker and a replica; SIGHUP to the adapter, and to the worker's group during a job | all served, and all ended on SIGTERM |
| unknown routes, methods and parameters, and long numbers, at a replica and a gateway | `invalid`; every digit kept |
| payloads with numeric keys from 0.1.0's Python SDK, repeated from the new one, which sorts them otherwise | duplicates |

Unknown gRPC options and Go's ledger were read, and not tried beyond their own tests. No field of 0.1.0's protocol has been removed, so its SDKs cannot be refused.

## Tests that others changed

| test | verdict |
| --- | --- |
| `a_shard_prepares_and_decides_each_part_at_most_once` | Sound. With one past it allows no stop, as before; with two, a quarantine is the new right answer. Its grant answers every claim, so deliveries are still taken. Only half of its cases now have one past |
| the PostgreSQL shard's undeclared conflict, with a vote timeout of 3 s | Sound: the part is now tried until then. It expects the same words, and `retryable` too |
| the lab's burst, sent as it is made | As strict: the same calls, timed from the same moment, against the same floors |
| `regressions/marks.py` | Every earlier comparison remains, and each known issue must now name a test |

## Left as it is

- A shard on 0.1.0's SDK can still vote for other work after the cluster has gone back. That limit now has a marked test.
- A session pool that does not reset its connections is refused as a pooler, and one that is too small "does not answer". The guide now states both needs.
- An old adapter's serialization failure is not `retryable`, since it cannot say so.
- A shard whose session began after the point to which the cluster went back is told that it was replaced, and is quarantined only when it is started again (read).
- The Rust SDK logs through the program's own subscriber, and waits if that does (read). SIGHUP sent to a job's own program ends that attempt.
