# A try owns its connections, in Python

`asyncio.gather` raises at its first error, and leaves its other tasks running. The SDK then rolls back, and within 4 ms has joined the same connections again. In a tester's 160 checkouts, 22 keys got more than one order, and 41 calls failed. Threads of a pool do the same.

| option | why not, or why |
| --- | --- |
| cancel and await the try's tasks | before Python 3.12 nothing says which tasks those are. Some are libraries' own, started at first use, and must live on. A thread cannot be cancelled |
| give the function a handle that dies with the try | the guide's programs use their own sessions, and Django has no handle |
| never repeat on the same connection | the guide's programs have only one |
| check in the guards that a join installs | they are gone between tries and after the last, when a late write waits in a plain transaction for somebody's commit |
| **a context variable, and a fence that stays on the connection** | chosen. The same run then made 160 commits and 160 orders |

Only the last was built. Three things needed more than the variable.

- **Threads inherit no context.** To let through whatever has none would let a failed try's threads through, and to refuse it would break every function that uses a pool. So `Thread.start` and `ThreadPoolExecutor.submit` are wrapped, from the first `run_transaction` on. What still has no scope is refused while the connection is joined.
- **A refusal must not hurt the next try.** Raised from within a flush, it would make SQLAlchemy roll back. So the fence stands before the session's methods, and a try's end waits for the calls that are past it. At first those were the public methods, and a tester got past them with SQLModel, whose `exec` calls `super().execute`: 120 orders for 72 commits. It now stands before the inner ones.
- **Tries share a session's objects.** `item.count -= 1` calls no method of the session. Expunging the failed try's objects would silently drop the changes of a program that keeps them, so `InstanceState._modified_event` is wrapped.

The price is that a long-lived task, which a function happened to start, is refused the connections that this call joined, for good. It is told why.
