# A live HTTP worker's attempt ran on for a minute after its timeout

Found by the outside check, as a regression of [the wait for a sign of life](a-timeout-charged-a-job-for-a-silent-crash.md).

**How it showed.** A worker with several jobs kept calling about the others. One with a timeout of 300 ms was still `running` after 20 s.

**Cause.** Only a call about the overdue attempt itself counted, since one under the worker's name could be its successor's.

**Fix.** A call about an older attempt counts too.

**A wrong guess.** At first any attempt from before the deadline counted. A model that attacked this restarted a worker under its name before a bystander's timeout, and the successor's heartbeat failed that job for good: `successors_call_charges_a_timeout`.
Nothing in a call tells a successor from a live worker that has dropped one attempt, so newer attempts still do not count.

With the wrong guess `http_workers_keep_to_the_rules` passed, and now it fails again. A late timeout was judged less bad than a job that fails for another's crash. A full cure needs takes to name their process.

Since cluster version 7 the wait is 10 s at most, by [the rule by which workers end their attempts](../decisions/who-ends-an-attempt.md).

**Test.** `in_version_6_so_does_a_call_about_an_older_neighbour_but_not_a_newer_one`.
