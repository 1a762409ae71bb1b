# An election changed how long a lease waits for a replica

While replicas keep failing to pass heartbeats on, [a lease lasts three times as long](leases-ended-behind-a-wedged-home.md), 12 s. Elections moved that both ways.

## How it showed

- **Too short.** A healthy worker lost its jobs after about 9 s if elections recurred meanwhile. It was found by reading; a test of the lease logic then showed 9.5 s.
- **Too long.** In the promise check's `worker_dies_as_followers_fail_and_the_leader_changes`, on b11f841, one handover let a dead worker keep its job for 21.4 s.
- **A heartbeat was forgotten** if the leader stalled before it had logged it. A worker with [an old mark](h5-a-dead-worker-outlived-every-leader.md) then got 1 s after the stall, and not a lease. That too was found by reading.

## Cause

A mark ended a session whether or not the leader could hear, because every crashed leader makes the next one deaf. A leader marked only a worker that it had never heard. A stall dropped all that it knew of a lease.

## Fix

- The leader tells deafness to a follower from deafness to an earlier leader, by that replica's last pulse. A marked worker waits for a follower, for three leases of service in all.
- A worker that has been heard is marked too, once it has been silent for two heartbeats. The mark is dated from when the first was due.
- A stall restarts a lease, but keeps the news that its worker has been heard.

## Test

In `crates/core/src/state/tests/leases.rs`, `elections_never_end_a_session_sooner_than_one_leader_would`, `a_change_of_leader_does_not_start_the_wait_for_a_replica_again` and
`a_heartbeat_during_a_stall_takes_back_the_mark`. Each failed with its part of the fix switched off.

The incident then held with its seed, 4802. So did `elections_recur` (3801 and 3806), `workers_nap_through_elections` (4802) and `leader_loses_large_packets` (3804), once each.

## Cost

Two directives in the log for each worker that is silent for 2 s and comes back. If elections recur and followers keep failing as well, a dead worker's jobs wait for 12 s of service, where they waited for 9.
A leader that is replaced within 2 s of a worker's death has not marked it, so that much can be added once.

## Attack

Each change of a lease's news was read against a stall, an election and a mark that is still on its way, and nothing was found. The original reproductions of H5 and P13 hold.

The simulator's new referee is stricter than the old but in one case: it excuses a heartbeat that came in a leader's last 150 ms, and so was never logged. No later leader can know of that one, and the guarantees say so.
The wait of three leases was in the guarantees, but not among the known issues. It is now, with a marked test.
