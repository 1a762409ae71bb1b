# A Java branch had weaker isolation than was asked for

Found by a tester, on real processes, with no fault.

## A method's level was dropped

Two withdrawals of 80 from 100, by a `SERIALIZABLE` method within `run`, were both paid. `run` begins the transaction, and Spring ignores the level of a method that only takes part.
The manager now sees such a method in `prepareSynchronization`. If no database has joined, the transaction takes its level. Otherwise the method is refused, unless every branch has that level or `SERIALIZABLE`. Within `run` its timeout counts too.

The same mistake was in two more places. A second `join` ignored its level. And MySQL took `setTransactionIsolation` on a joined connection, but only for later transactions. Both are refused.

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
