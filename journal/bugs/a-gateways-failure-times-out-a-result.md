# A gateway's failure times out a result that was in time

Fixed in cluster version 7, by [the rule by which workers end their attempts](../decisions/who-ends-an-attempt.md). Found by a model attacking [the wait for a worker that is cut off](a-timeout-charged-a-job-for-a-silent-crash.md). Release 0.2.0 has it too.

**How it showed.** An at-most-once job ended a second before its timeout, while its worker's only gateway was restarting. It became `lost`.
With a second job on that worker, that happened in none of 8 runs with syncs of up to 5 ms, in 1 of 4 with 20 ms, and in 3 of 4 with 100 ms. With the gateway paused in place of killed, it happened on a quick disk too.

**Cause.** `wait_for_worker` waits only for a worker that has several attempts, and has no stream or has missed two heartbeats. It looks again every 250 ms, and that can fall between the worker's return and its report, which comes a commit later.

**Not tried.** Waiting for any worker that is cut off, and for a heartbeat's time after its return. That changes what the log's entries do, and it was found too late for this release.

**Test.** `gateway_restart_can_time_out_a_result`.
