# H5: a dead worker kept its jobs while elections recurred

## How it showed

In the promise check's `elections_recur`, with an election every 2 s, a killed worker's job stayed `running` for 19.7 s, until 4 s after the last election (seed 3801).

## Cause

Leaders alone hear heartbeats, and each granted every worker a full lease.

## Fix

A leader that has not heard from a worker at all, in the time in which a connected one must be heard (a fifth of the lease, and 200 ms), says so in the log (`MissWorker`). A heartbeat takes that back (`HearWorker`), and so does a claim.
Once the mark has stood for two leases of service, which leaves out elections and stalls, the first leader that also misses the worker ends its session.

So an election still reruns nothing: a worker that any leader has heard, and lived to log, gets a full lease from the next. One that loses its jobs has been unheard for over twice its lease while the cluster served.

## Test

In the simulator's `scenarios/leases.rs`, `a_dead_workers_lease_ends_although_elections_come_more_often` failed without the fix.
`elections_that_recur_cost_a_healthy_worker_nothing` and `a_worker_that_is_heard_again_gets_a_full_lease_from_the_next_leader` guard the other side. The second fails if a heartbeat does not take the mark back.
The simulator's checker wanted two heartbeats of silence under the leader that ends a session. For a worker that has been marked for two leases, it now wants one.

The incident then held with seeds 3801, 3806 and 3807, by both routes. The lease ended 10.3 to 13.7 s after the first leader was harmed, where the incident allows 15.

## Cost

Two more directives in the log, and a field in a worker's row. After an election, each worker that takes over a second to be heard costs one of each. A cluster with no elections or stalls logs none for a worker that it has heard.

## Still open

A leader that serves for less than a heartbeat cannot tell a dead worker from a healthy one. Adding up such terms would end the lease, but a healthy worker's heartbeats can all fall into the elections between them, and sparing it comes first.
Test: `known_issue_a_dead_worker_keeps_its_jobs_while_elections_come_as_often_as_its_heartbeats`.

## Attack

**The mark undid the wait for wedged homes.** After one election, a healthy worker whose homes could not reach the leader was marked, and lost its session after 9 s, where it had 12 s with no election.
The mark now only cuts short a lease that has not yet run its length. `an_election_does_not_shorten_the_wait_for_homes_that_cannot_reach_the_leader` failed without that.
A second election can still end it after 9 s. Every crashed leader makes the next one deaf for a while, so waiting there too would keep a dead worker's jobs for three leases whenever elections recur.

In the simulator, twelve outages or paused leaders in a row, with 1.1 to 1.8 s between them, cost a healthy worker nothing, with a gateway or without.

By reading: no mark outlives a logged heartbeat, and the directives depend only on the entry and the state. A mark that shares an entry with the end of a stall is dated late by that stall, which only delays it.
The simulator's checker believed the log's marks, so it would not have noticed one that a heartbeat failed to clear. It now goes by when a leader really last heard the worker, though outages still count towards the two leases.

The second election's case was found by reading. Eighteen timings were tried in the simulator, and none showed it.

## A second attack

A test of the lease logic did show it, and it is [now fixed](an-election-changed-the-wait-for-a-replica.md), with two faults beside it.

**Can a worker lose jobs that the release would have left it?** Yes, and that is the fix: there, no lease ended while elections came more often than it. But it must have gone unheard for 9 s of service, or 12 s behind a follower,
and one leader would have given it up no later. The remaining way for elections to be at fault is that the worker takes longer to come back after each than the cluster then serves.
That was sought in 150 simulated runs of 14 outages each: all replicas or a majority, killed or paused, for 0.9 to 9 s, with 1.1 to 3.5 s of service between, with a standalone gateway and without, and with that killed too. No lease ended.
`outages_that_recur_cost_a_healthy_worker_nothing` keeps one of them. A crowd was not tried.

**The simulator's checker was too lenient,** and had been before this fix. It allowed an expiry after a silence of two fifths of a lease, at any time in that leader's term. It also counted outages towards the two leases, though by reading no seed needed that:
with a lease of 1 s the other rule sufficed, and the faults end before two longer ones have passed. It now demands a whole lease of silence, less 150 ms, just when the leader gave the worker up.
Failing that, it demands one heartbeat's silence, and two leases of service with no heartbeat that a leader lived to log. With leases cut to three fifths, seed 3 fails it.

## A closed stream as evidence

A killed worker's stream closes, and the log says so. A healthy one claims again through the log, which does not depend on when its heartbeats fall. So a trial counted a detached worker that the present leader has not heard as missed at once.
It gave no result: it panicked on `silence - beat`, and there was no time for another build. Without it, with a leader killed every 0.5 or 0.8 s, no lease ended in 12 runs of 20 s. No healthy worker lost one in 32 runs of 60 outages, with 0.3 to 0.9 s between them, which is what such a rule must be tried against.

It would not help with a machine that vanishes. Nor would it while homes keep failing, since a worker that has left a sound gateway may be behind one of those.
