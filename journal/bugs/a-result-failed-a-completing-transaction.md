# A large result failed a job that `tx.complete` completed

**Found by** a tester. A `Finish` with a result of over 64 KiB succeeded with it dropped, and `tx.complete` rolled back on every attempt.

**Cause.** The worker had an encoder for results, and Python's and Go's transactions used the one for payloads.
Also, Python's search of a result for undone work let the exception of a list that could not be read fail the attempt, so committed work ran again.

**Fix.** One function in each SDK encodes every result, and never fails. Before that, Python's `tx.complete` looks for undone work as a worker does: otherwise a call that was not awaited would now be dropped in silence. That search also knows SQLAlchemy's and peewee's writes by name.

**Tests.** `test_a_completion_that_commits_ends_its_job`, `test_only_undone_work_in_a_result_fails_its_job`. No test has peewee.

**Cost.** That search, at each `tx.complete`.
