# Review of the outbox

By a model that did not write it, on PostgreSQL 15 and a busy machine, with the dev build.

## What held

- The guide's first job and the SQLAlchemy example, from a clean clone, with a binary that was built beside it.
- Payloads nested 10,000 deep, `null`, `1e100000`, 1 MiB of quotes; options at their limits; LATIN1 and SQL_ASCII databases.
- One key for different jobs in two databases: the second is refused. A queue's name with U+0085 or U+00A0 passes the function, and its row is refused.
- A role with only the two grants reads and resends nothing. A limited token gets only foreign rows refused, and under a revoked one rows wait.

## What broke

Each of the first three has a test in `neighbours.rs` that failed first.

| | fix |
| --- | --- |
| An open `DELETE` of one waiting or old row stopped all relaying | Claims and pruning skip locked rows, and claims also those behind them in their keys. A claim of 1,000 rows went from 15 and 17 ms to 18 and 20 |
| Rows that waited behind another, full queue filled their own queue's share, and starved its other deferred rows | They are passed over. With 50,000 of them, a look went from 29 and 50 ms to 110 and 162. Moving them to the blocker's lane would cost no scan, but goes stale when the blocker is deleted |
| The relay used the role's `search_path`, so it ran `public.cardinality(text[])` if there was one | Each step sets its own |
| `?host=a,b`, which `psql` takes, was one host, so the relay never connected. The shard shares that code | The list is split |
| The guide let `run_at` differ in any repeat. Once the first row is deleted, the cluster refuses that | The guide |

## Still wrong

The guide states these. None has a test.

- By reading: an open `DELETE` still stops the relay if it takes a row between its claim and its mark, or one that a restore puts in doubt, or fills a whole claim.
- Seen: at `REPEATABLE READ`, repeating a key whose row the relay has just marked is a serialization failure.
- By reading: a new cluster with the old one's name is not noticed.

Also by reading, the check after a restore asks only whether a key is known. Another job that took the key after `reopen` would hide a lost row.

## The outside check

| seed | route | result |
| --- | --- | --- |
| 8101 | standalone, before the fixes | `outbox_database_fails_over` failed, on the list of hosts. Two faults were the new incidents' own: `outbox_across_restores` never restarted its relays, and `outbox_across_crashes` noted its order as a `line`, whose forgery needs gated jobs. It now notes `turns` |
| 8101 | standalone | all three held, and all 59 forgeries were caught |
| 8102 | embedded | likewise |

Not tried: a database that is restored from its own backup. PgBouncer was tried only by the project's own test.
