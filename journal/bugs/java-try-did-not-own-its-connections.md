# A Java try did not own its connections

## MySQL's driver changed hosts within a branch

A tester gave the driver two routers of one server, and brought the first back. Ten orders took 19 from the stock. The branch left autocommit on, so the driver believed that no transaction was open, and went back to its first host between two statements.
The branch now turns autocommit off before `XA START`. That costs two round trips on a pool that has it on.

## Threads

These came from trying Python's bugs in Java.

- Only plain statements were guarded, and the check and the call were two steps. So a thread that a failed try had left could write after the rollback. Every statement is now guarded, each call holds a read lock, and the rollback waits for that, or closes the connection after 5 s. A commit with a call in flight is refused.
- Joins from several threads raced on plain collections. They now take turns.
- Under Spring, a transaction's connection that was used on another thread took one of the pool's own, and committed apart. It is refused, also after the transaction. A web request's session may still move to another thread.

A connection that is had through `unwrap` or `getMetaData` is the driver's own, and only the database's guards cover it.

## Pools

A tester had Druid take a slow branch's connection back. It was lent on within the dead XA transaction, and 50 confirmed writes vanished. And one restart of PostgreSQL emptied an Agroal pool for good.
The SDK aborted the pool's wrapper, which does nothing once it is closed, and which under Agroal loses the connection. It now aborts the driver's own, and closes the wrapper. With autocommit off, the pool also knows that a transaction is open.

## Virtual threads

An interrupt closes a virtual thread's socket, so a tester's cancelled request left a branch prepared for 8 s. Such a thread now has another prepare and end its branches. CI has Java 17, so only the tester's program, on a later JVM, shows this.

## Another call's key

A tester paused the cluster while an inner `REQUIRES_NEW` transaction committed. `run` threw that one's key, and a retry under it was answered `COMMITTED` with no sale. An unknown outcome from within the work is now wrapped, with the transaction's own key.

Tests: both of `test_java_tries.py`.
