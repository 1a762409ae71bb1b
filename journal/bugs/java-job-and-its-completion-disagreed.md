# A Java job and its completing transaction disagreed

A tester found the first two on real processes, and read the third. The fourth was known from a review.

| how it showed | cause | fix |
| --- | --- | --- |
| A handler left its loop at its timeout, reached `complete`, and the job succeeded with 3 rows of 10 | the worker times the attempt, so the cluster still took it for current | nothing is prepared or sent once the attempt has been asked to stop |
| A job succeeded though its transaction was marked rollback-only | the worker never heard of `complete` | the attempt has a `Completion`. A return fails if one was begun and none committed, and is `unknown` if one may yet |
| A second `complete` replaced the first | no check | it is refused |
| A service that threw a checked exception committed, and the next attempt repeated its SQL | that is Spring's default, and only the handler's own method was checked | within a handler, a default rule rolls back on any exception. A transaction that was open at a stop does not commit |

A tester found that the first fix also counted the `complete` of a try that was then repeated without one, and so ran committed work twice. A repeat now withdraws it.

The rule applies only to the method that began the transaction. A method that merely takes part may still throw a checked exception for its caller to handle. A transaction that begins after the stop may commit, since that is how a handler cleans up.

Tests: `CompletionTest`, `test_completions.py`, and both of `test_java_tries.py`.

## Cost

A service that counted on committing with a checked exception must say `noRollbackFor` if handlers call it.
