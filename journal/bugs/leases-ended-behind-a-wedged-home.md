# Healthy workers lost their leases while their homes could not reach the leader

## How it showed

In the promise check's `leader_loses_large_packets`, one run in five, healthy workers' `at_most_once` jobs ended `lost`. Two gateways of three and one follower were out, and the leader lost its large packets.

## Cause

A follower's connection to the leader wedged at its first large packet. For 1.5 s it went on taking heartbeats that it could not pass on. Then it refused, and its gateway moved to the next follower, and wedged that.
The others still carried the leader's small entries, so the leader saw no stall, and counted all of that time against the workers.

## Fix

The leader counts itself *deaf* while a replica that last said it was serving has sent no pulse for 200 ms, or follows somebody else. A silent one is forgotten after 2.3 s, by when it has noticed and sent its gateways away.
No lease ends while the leader is deaf, or until it has been able to hear for one heartbeat (`crates/core/src/leases.rs`). A worker that has been silent for three leases loses its jobs all the same.

The first attempt stopped the leases' clock while the leader was deaf. Then every hiccup of a follower delayed a dead worker's jobs, and `a_live_gateway_does_not_keep_a_silent_workers_lease` failed.

## Test

In the simulator's `scenarios/leases.rs`, `a_worker_keeps_its_lease_while_one_home_after_another_cannot_reach_the_leader` cuts each home in turn for 10 s, and failed without the fix.
`a_dead_workers_lease_ends_although_homes_keep_failing` and `a_replica_that_stays_down_delays_a_lease_only_at_first` hold the two bounds.

The incident then held in five runs of five (seeds 3801 to 3804 through standalone gateways, and 3804 embedded). Since it failed only one run in five, that shows little by itself.

## Cost

A dead worker's jobs wait up to 3.3 s longer if a replica fails just as the lease runs out, and three leases in all, 12 s, if replicas keep failing. That is a known issue, shown by `known_issue_a_dead_workers_jobs_wait_three_leases_while_homes_keep_failing`.
That bound also limits the cure: a healthy worker whose heartbeats cannot arrive for three leases, while the leader goes on committing, still loses its jobs.
