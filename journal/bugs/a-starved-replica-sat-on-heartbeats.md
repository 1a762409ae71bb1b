# A starved replica sat on its workers' heartbeats

## How it showed

In seed 91000534 of the simulator, a worker with a lease of 1 s was dismissed, although its heartbeats had reached the leader's own handler 0.3 and 0.7 s before.

## Cause

A handler passes heartbeats on every 100 ms, by a clock that leaves pauses out. So one that ran only for moments could hold them through five pauses, while leases ran on.
A pause of over 750 ms gives every worker a fresh lease, and a story with pauses of 700 ms kept the default lease.

## Fix

Pauses count towards those 100 ms.

## Test

`a_replica_that_hardly_runs_does_not_sit_on_the_heartbeats_that_it_has_taken` fails without it, with the seed's complaint. It was not run on real processes.

## Cost

None.

## Attack

The change was read: a pause can only bring one report forward, and none is sent unless a worker has been heard. Its test and the simulator's other stories were run again. Nothing was found. No new case was run.
