# `committed`, beside a write that had committed alone

A function sent `ROLLBACK` as SQL on a joined connection, and wrote again. That write committed by itself. The attempt then failed, as it should.
But if it had also met a conflict, or another attempt had committed under its key, the SDK went on, and the call answered `committed`.

The first idea was a mark that dies with the transaction, and is required just before `PREPARE`. That was already there: the cursor. **The hole was in attempts that never reach their prepare.**
A transaction that has failed runs no `CLOSE`, so the SDK could not tell the joined transaction from a later one that had failed.

| option | why not, or why |
| --- | --- |
| make the session read-only by default, so that a stray write fails | the setting must be committed before the branch begins, and it then leaks through a pooler. `ROLLBACK AND CHAIN` keeps the right to write |
| compare the backend's count of transactions before and after | it needs `pg_locks` at each join |
| **a savepoint at the join** | chosen. `ROLLBACK TO` is the one statement that a failed transaction still runs, and it works only in the joined one. It adds no round trip to an attempt that succeeds |
| **refuse the text of a rollback** | chosen too, wherever the SDK sees text. The savepoint only detects the stray write, and this prevents it. By itself it would prove nothing: pgx shows the SDK no SQL |

So the rule is now the other way round: an attempt is repeated, or replaced by another's outcome, only if every branch has been *proven* intact, by its prepare or by its savepoint.
A lost connection proves nothing. Its error is raised, or `OutcomeUnknown` if another attempt has an outcome.

Three things were not foreseen.

- SQLAlchemy rolls back by itself when a flush fails, which is the usual way to meet a conflict. The savepoint is looked for in its `rollback` event, which comes just before.
- A session takes a new connection after a rollback, which had no guard.
- A refused `ROLLBACK` leaves the branch alive. A function that swallowed the refusal would have committed the very writes that it meant to take back, so the refusal now fails the attempt for good.

The cost is one subtransaction id for each branch.
