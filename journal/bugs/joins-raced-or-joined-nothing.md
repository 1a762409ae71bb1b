# Joins that were gathered tore a transaction, and others joined nothing

**Found by** a tester, in three ways. Two gathered joins failed an `assert`, and under `python -O` tore the transaction. A join that was not awaited let the rest commit. And a Django connection from `create_connection` was returned as joined, while its SQL committed by itself.

**Cause.** A join chose the first shard before an `await`, and recorded itself after one, so both thought that they were first, and MySQL's branch got another name than the transaction. An `async def` that is not awaited leaves no trace. Django's connection was looked up again by its alias.

**Fix.** `join` takes its place when it is called, and returns a coroutine for the rest. The try fails if a place has no branch when the function returns, or if the first join failed while others stood behind it, since they may have its name. A try that fails waits for its joins, and releases them. A Django connection that is not the thread's own is refused, since `atomic` can only go by an alias. In Go, joins take turns under a lock.

**Tests.** `test_joins_keep_the_order_of_their_calls_and_each_must_finish`, `test_django_joins_no_other_connection_than_it_is_given`.

**Cost.** A lock at each join.
