# Chance failures before 0.4.0

Three landings in a row were refused because one or two of 4,467 tests failed by chance. This is the search among the Rust tests and the regressions. It found no bug in the product, and the server is unchanged.

## How we looked

A throwaway script ran tests in a random order, a process each, one to four for each core, and stopped random processes of each for 3 to 350 ms. Other work kept the machine's load average between 120 and 640, so these rates are far above CI's. The runs are from both before and after the changes.

| | runs | failed |
| --- | --: | --: |
| `e2e`, with pauses of up to 120 ms | 3,112 | 13 |
| `e2e`, patient ones, with pauses of up to 300 ms | 418 | 4 |
| `e2e`, patient ones with several replicas, with pauses of 120 to 350 ms | 389 | 18 |
| regressions | 1,690 | 4, and 3 for want of 0.3.0's binary |
| the 16 property tests of `state`, with fresh seeds | 374 | 0 |
| other unit and integration programs | 146 | 1 |
| `fixtures`, whole, with no pauses | 4 | 0 |

Most tests ran only about five times, and the new short ones 10 to 25. So a test that fails once in a hundred has probably been missed.
Meanwhile real-time threads on three cores were never held up for over 38 ms in 55 minutes. On such a day the host alone causes no election, and races of a few milliseconds matter more than long pauses.

## Causes

| test | cause | failed before | after |
| --- | --- | --: | --: |
| `reboots_beside_a_dead_replica_under_load` | It awaited one replica's view of the witnesses, and `cluster status` may show another's. Counted with no pauses, on copies that end after that check | 4 of 121 | 0 of 122 |
| `a_connection_whose_streams_have_grown_large_buffers_is_closed` | A ping that takes 50 ms is acknowledged in small frames. The test read one frame of each stream, and its own `h2` hangs up once about 130 lie unread. Counted with the test stopped for 55 ms of every 59 | 3 of 3 | 0 of 3 |
| 15 tests that count on a leader or a majority | A silence of 80 ms is an election, and one of 200 ms a refusal. Counted with pauses of 120 to 350 ms | 11 of 150 | 1 of 150 |
| `now_from_a_slow_clock_runs_a_job_again` | The rig's worker gave up at such a refusal | once | never |
| `exited_program_times_out` | Its filter ends 0.4 s before a real timeout, and it ran among the patient tests | once | not removed, only moved |

We first blamed the second on pings that piled up and were charged twice. The replica had logged no closing, which pointed at the client.

## Every test that changed

No assertion, limit, workload or seed changed.

| tests | change | why it is as strict |
| --- | --- | --- |
| `reboots_beside_a_dead_replica_under_load` | awaits all three views | it demands more, and the command still has one try |
| `…grown_large_buffers_is_closed` | a read follows each ping, and the test reads up to its answer | the bounds of 200 and 300 stand, and each stream that it counts has now delivered its whole ping. `decoding`'s `refusal` only lends its reader |
| `probes_metrics…`, `unary_calls_work_through_a_follower`, `the_totals_are_exact…`, `the_leadership_moves…`, and those that use `start` in `bulk/copies.rs` or `with_failed_job` in `dead_letters.rs` | `Cluster::start_steady`: a failure timeout of 1 s | they inject no fault, and read no clock |
| `it_follows_a_failover…`, `each_intervention_names…`, `an_abort_frees…`, `a_shard_is_removed_only…`, `one_endpoint_shows…`, `the_log_tells_a_failover…`, `every_call_can_be_repeated…` | the same | they kill a leader, which is noticed by its closed connections, and time nothing. `failover` and the lab keep the default timeout |
| `a_long_poll_whose_replica_has_died_loses_no_job` | repeats its put and its take after a 503 or 504 | the take keeps its id. Had the dead poll got the job, it would get 204, and fail as before |
| the rig's `take` and `run_all` | repeat after `no_quorum` or `outcome_unknown`, for up to 30 s | the take keeps its id, and any other error still fails at once |
| `a_program_that_times_out_is_gone…`, `the_ca_and_every_certificate…`, and seven regressions that give a job or a call under 10 s | now run among the timed tests | only when they run has changed |

Hundreds of tests still have the default failure timeout, as [was decided](../decisions/tests-as-jobs.md#clusters-no-longer-run-above-the-simulator).

## Margins

| test | measured | limit |
| --- | --- | --- |
| the workload of `short_of_packets_and_replicas`, once | a median of 574 ms | 2,000 |
| that of `a_shortage_of_packets_breaks_no_promise_without_gateways`, once | 482 ms | 2,000 |
| that of `an_outage_causes_no_reconnects`, once | errors within 136 ms, and no reconnect | 2,000, and none |
| a command without a majority, 12 times | 1.52 s | 2 s |
| `scripts/rolling-upgrade --small`, in CI | its last step was 0.3 s late, and 1.1 s from the release | 8 s |

The lab waits for a stopped process to end, and puts off all later steps by any overrun. A gateway may wait 2 s for its streams and 2 s more for its calls, in a slot of 2 s, and took 1.3 to 2.2 s. That would explain the 4 s that were once seen, but we did not see them again.
`voters_depose_a_distant_winner` and `full_disks_stay_full_of_expired_keys` passed 6 runs of 6.

## What is left

- `calls_far_beyond_the_window_are_refused` still races the 1.2 s for which a leader holds calls. It failed 2 of 11 runs with three tests on each core. We found no event to hold it by.
- The tests of the promised 2 s failed three times, by up to 0.7 s, and `…sit_out_a_lost_majority…` dialled again once. All are timed.
- `laggard_catches_up_in_its_own_lane` had one election, when denied its priority. With that it passed 6 of 6. The cause is not proved.
- A plain HTTP call through a gateway gets 504 if its home pauses for long. That is the one failure of `an_abort_frees…` above. Most failures that no row explains were commands that gave up after their 1.5 s, and two transactions that met their timeout in a test that was starved.
- We put seven failures down to the script. `script` stops itself when its child is stopped, and hung four times. The lab's test of `slow_cpu` saw one of our pauses. Twice a shard voted that its test had paused, probably because our `SIGCONT` woke it: those two tests then passed 60 runs with no pauses.
