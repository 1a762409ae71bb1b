# SQLAlchemy and Django were told the wrong ending, or wrote apart from the branch

**Found by** a tester, with a shop in Django and FastAPI.

| what showed | cause | fix |
| --- | --- | --- |
| `committed`, but the rollback's hooks ran, and not the commit's | the library's own commit failed on a lost connection | end the connection's transaction first, and keep the hooks whatever comes of that |
| Django stayed "in a transaction", and psycopg "in autocommit" | flags that a lost connection could not reset | close Django's connection, and let a closed one raise its driver's error |
| a loss in a flush was called "ended early" | the undo ran on a new connection from the pool | keep the driver's connection from the join |
| a hook's write to a second bind committed apart | binds were checked only when objects had changed | check them in every round |
| what a subclass added in `commit` was dropped | that method is called after the outcome | refuse the session |
| a conflict was not tried again, or was called "ended early" | a block or savepoint owned the transaction, or a group of errors hid the conflict | refuse the join, and search groups and causes |
| the SDK's SQL failed under `yield_per` or `prepare_threshold=0` | it took on the connection's options | override them |
| a MySQL connection that gives bytes could not join | the adapter's tag was formatted as `b'...'` | decode it |
| a traced MySQL connection was refused, and a threaded server's first joins failed | the SDK read a proxy's type, and a module that was half imported | read its class, and allow for a missing name |

In Go, the default deadline covered the function too, so one that took over 40 s never committed. Each call to the cluster now has its own.

**Tests.** `test_python_sessions.py`, and `test_a_conflict_within_a_group_of_errors_is_tried_again`. The last row and Go's deadline have none: the tester's scripts showed them.

**Cost.** The refused set-ups used to commit while nothing went wrong.
