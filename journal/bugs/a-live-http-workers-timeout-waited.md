# A live HTTP worker's attempt ran on for a minute after its timeout

Found by the outside check, as a regression of [the wait for a sign of life](a-timeout-charged-a-job-for-a-silent-crash.md).

**How it showed.** A worker with several jobs kept calling about the others. One with a timeout of 300 ms was still `running` after 20 s.

**Cause.** Only a call about the overdue attempt itself counted, since one under the worker's name could be its successor's.

**Fix.** A call about any attempt that the worker had at the deadline counts too.

**Tests.** `http_workers_keep_to_the_rules`, and `so_does_a_call_about_its_neighbour_but_not_about_an_attempt_that_a_successor_may_have_taken`.
