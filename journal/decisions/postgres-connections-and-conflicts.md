# The PostgreSQL shard: poolers, silent servers and passing errors

Each was shown at 1ceb87d on real servers. Behind PgBouncer in transaction mode, 27 to 45 of 400 transactions ran another function. A frozen primary was still held after 40 s. A `serializable` database aborted 172 to 192 of 400 transactions on different rows.

## Poolers

| option | why not, or why |
| --- | --- |
| work through a transaction pooler | `COMMIT PREPARED` can share a transaction with no check, so the fence must be a lock that a session holds |
| compare the process id from the login with `pg_backend_pid()` | refuses session pools and plain proxies too, which are sound |
| ask one connection for its id twice | an idle pooler gives the same backend each time |
| **mark each backend with a random setting; compare two connections at the start; check the mark in each transaction** | chosen |

A pooler that lends the most recently used backend gives the second connection the first one's mark. One that lends in turn gives the first connection another backend. The comparison comes before the takeover, so a mistaken start does not end a sound adapter's connections,
and before any setting that would leak to the pooler's other clients. Prepared statements have the mark in their names, and check it as well. What remains unchecked is `COMMIT PREPARED` and `ROLLBACK PREPARED`, which name their transaction.

The driver chose a host afresh for each connection, so one tenure could have had its checkpoint on one server and its functions on another. All now go to one address, and compare the server's start time.

## Silent servers

A deadline on each statement was rejected: a checkpoint may rightly wait a long time for a standby, and starting over adds load to a slow server. So while anything is in flight, an empty query follows the checkpoints. If that is late, a new connection asks what the backend is doing.
No answer, another server at that address, or a backend that is not working on anything, ends the tenure. A permanent probing connection was rejected because it would raise the number that a role needs.

A primary whose synchronous standby was promoted answers everything and commits nothing. It is left only while it is stalled, and only for a server on a later timeline. Without the first condition, promoting a clone for a test would draw the adapter away; without the second, a stale primary would.

## Passing errors

Each prepare now says how long remains until the vote timeout. The adapter tries again until shortly before that, and then votes no, so that the client gets the server's words and not only "did not vote in time".
A part keeps its turn on its keys meanwhile, and gives up its place among the prepared transactions. After a lock timeout it tries for 100 ms at a time on the connections for retries, or a dozen parts behind one held row would stop the shard.

**The lock timeout was also what broke deadlocks across shards,** and retrying alone would have turned 1 s into the whole vote timeout. Every shard sees transactions in one order, so in any cycle some part waits for a later one. A part whose lock times out gives up if a later one has been undecided on its shard for 1 s.
That can be wrong when the later part waits for a dead shard; the abort is then retryable. Asking the server who blocks it would be exact, but only while the wait lasts, and on another connection.

## An old snapshot

While one was open, each checkpoint went through every earlier version of the shard's one row: 0.3 ms became 4.9 ms in six minutes. Appending rows would have changed what operators query. Instead the table has no index, and a connection remembers where its last checkpoint left the row.
A checkpoint then took 0.35 ms before a snapshot, and 0.30 ms after 40 s and 8,600 checkpoints beside one.

## `retryable`

It is worked out from the cause and the votes, so finished records needed no more than a flag in each vote. A vote timeout, a restore and a write-off are retryable; a superseded attempt is not. Letting the same key try again was rejected: a final state never changes.
The stock shard calls a shortage retryable when only reservations cause it. It cannot see whose they are, so a transaction whose own two parts exceed the count is called retryable too.
