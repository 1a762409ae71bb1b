# A Java branch had weaker isolation than was asked for

Found by a tester, on real processes, with no fault.

## A method's level was dropped

Two withdrawals of 80 from 100, by a `SERIALIZABLE` method within `run`, were both paid. `run` begins the transaction, and Spring ignores the level of a method that only takes part.
The manager now sees such a method in `prepareSynchronization`. Databases that join from then on get at least its level, and the method is refused if one has joined at a weaker one. Within `run` its timeout counts too.

The first fix gave the transaction exactly the method's level. A tester broke that within half an hour: a helper marked `READ_COMMITTED` lowered its caller on a database whose default was `SERIALIZABLE`. So a method now only raises the level, which costs one more loan from the pool, to read its own.

The same mistake was in two more places. A second `join` ignored its level. And MySQL took `setTransactionIsolation` on a joined connection, but only for later transactions. Both are refused if they ask for more than the branch has.

## `LOCK TABLE` came after the snapshot

At `REPEATABLE READ`, two threads that each locked a table and wrote the next invoice number wrote 1 1 2 2 3 3. The join's checks, and the cursor that guards against a commit, are queries, so they fixed the snapshot.

| option | why not, or cost |
| --- | --- |
| refuse such a lock | it is PostgreSQL's own recipe |
| always check in an earlier transaction, and declare the cursor late | two more round trips for every branch above `READ COMMITTED` |
| **begin again if the first statement is a lock** | five more round trips for those branches, and one for a leading lock at `READ COMMITTED` |

`LeadingLocks` rolls back, begins again with the same level, timeout and settings, and declares the cursor before the next statement that is neither a lock nor a setting. So nothing can be written without the guard.
A lock that cannot be put first is refused: one in a batch, in one string with a query, or after a savepoint or an `unwrap`.

Tests: both of `test_java_tries.py`.
