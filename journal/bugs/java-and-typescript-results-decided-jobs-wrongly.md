# A result decided its job wrongly, in Java and TypeScript

Found by a tester, on real processes, with no fault.

| how it showed | cause |
| --- | --- |
| A handler that had committed, and returned a lazy collection, ran ten times | the search for futures read the collection outside the `try` that drops a result |
| A job succeeded though the future in its result failed | a field's future was awaited only when Jackson came to it, and a cycle before it ended the encoding |
| A `Page` failed a finished job | every `Supplier` was taken for undone work |
| A nested promise that rejected ended the Node.js process | the worker waited for a whole level of promises before it looked at the next |

## Fix

There are two steps, and only the first can fail the attempt. `ResultWalk` awaits every future, and passes over whatever it cannot read. Then the result is encoded, and any trouble drops it. `complete` goes through the same function.
TypeScript searches each promise's value as soon as it settles, and passes over a proxy or a getter that throws.

The walk follows the properties that Jackson would write. It also looks for futures in a record's components and in fields that are not private. Following every field was rejected without a trial: private fields lead to pools and sessions, with futures that never end.
It leaves Hibernate's collections and proxies unread. Within `complete` the session is still open, and a walk that survives cycles would load every row that can be reached.

Unrun queries of jOOQ, Querydsl, Jdbi, Kysely and TypeORM are now known by name or by shape. None of those libraries was run.

Tests: `ValuesTest`, and `test_typescript_values.py`.

## Cost

In Java each getter of a result is called twice.
