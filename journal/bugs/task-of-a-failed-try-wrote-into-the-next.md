# A task of a failed try wrote into the next

**Found by** a tester, whose checkout gathered two steps. When one met a conflict the other went on, and there were 137 orders for 119 commits.

**Cause.** Python's guards asked whether a connection was in a branch, and not whose statement this was. In Go, a handle and its prepared statements still worked between a branch's end and the connection's return to its pool, where each statement committed by itself.

**Fix.** See [the decision](../decisions/a-try-owns-its-connections.md). In Go, the function's end waits for statements under way, closes prepared ones, and makes the handle fail. The SDK cannot see a goroutine's use of a bare `*pgx.Conn`, so that is still open.

**Tests.** `test_a_task_that_a_failed_try_has_left_writes_nothing`, `test_a_thread_belongs_to_the_try_that_gave_it_its_work`, and "late writes" in `test_go_tries.py`.

**Cost.** A check before each statement. A failed try keeps its locks until a statement that is under way has ended.
