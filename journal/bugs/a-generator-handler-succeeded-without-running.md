# A Python handler with `yield` succeeded without running

Suspected by a model testing the clients, as were the two below, and then shown by the tests.

**How it showed.** The job succeeded with `gavel: result dropped`, and none of the handler's body had run.

**Cause.** Calling such a function only makes a generator, which passed for a result that cannot be encoded.

**Fix.** That fails the job for good, so it is kept and can be retried. The generator must be the handler's own code, or have been given the attempt, since a decorator can hide what a function is.
The first version failed nearly any generator, and a model attacking it showed that a handler which had done its work and returned `Path.glob`'s was failed too. That is a dropped result again.

**Two ways to no report.** An exception while a failure was being handled left the job running. One came from the program's log record factory, and one from a subclass of `Snooze` that set no `delay`. The first now costs the line in the log, and the second is an ordinary failure.

**Tests.** `python_handler_that_returns_an_iterator_fails`, `test_a_generator_whose_body_has_not_run_is_no_success`, `test_a_failure_is_reported_although_it_cannot_be_logged` and `test_no_exception_or_result_leaves_a_job_running`.
