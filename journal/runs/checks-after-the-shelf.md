# Checks after the shelf, the job controls and the new election

All are of 1a85561c, in a release build, on an otherwise idle 32-core machine, once each. The whole CI passed on it in a fresh clone, in 21 minutes.

| run | result |
| --- | --- |
| 10,000 fresh seeds: 1,500 of each kind and 1,000 with gateways, from 600,000,000 past each base | all pass |
| `faults`, seed 7507, both routes side by side | pass |
| `crowd` on five gateways, seed 7505 | passes. It had failed twice on a busy machine |
| `sdks_meet_the_limit`, seed 7505 | passes |
| `crowd_at_the_limit`, seed 7505 | **fails:** 914 streams got in beyond the limit, and refusals came late. Every other promise held |
| `leader-stall` and `orphan-suffix`, at full size | pass, with a p99 of 2,063 and 298 ms after the fault |
| `retry-storm`, at full size | keeps every promise, but **misses** the new limit of 100 ms before its first fault, with 253. The storm's p99 is 1,678 ms, against an aim of 500 |

Beside other work, at a load average of 200, two of the lab's tests had failed on nearly the same code. `an_outage_causes_no_reconnects` had an error after 2.6 s, and `a_shortage_of_packets_and_replicas…` a p50 of 2,061 ms against 2,000. Neither was changed, and both passed in the CI.
The second's log shows followers deposing a leader that they found slow before any fault, which a starved machine can now cause.

Earlier, 9,000 fresh seeds of 190af065 had [one failure](../bugs/two-restores-shared-a-lineage.md).

## Why the limit leaks

These come from reading, and none was confirmed.

- Each replica offers all the room that the others' last reports leave, and a full network delays those reports.
- The limit lifts while any voter is out of touch or its gateway is draining, and a crowd can bring about either.
- A refusal is final only once every replica has given it, which takes five dials.

Separately, a program that is given its cluster's name is never refused, and the guide has operators export that name. A field in `Hello` that says "welcomed before" would close that. A fixed share of the limit for each replica, for newcomers only, would need no reports.

## Left by the last readers

- With the shelf's memory nearly full of unserved queues, a served queue that keeps getting jobs could starve its shelved timers (`must_drain_first`). It was found by reading, and has no test.
- A repeated deletion of a schedule that did not exist answers success.
- A simulated client gives up on any full queue with delayed jobs before a reopening, which is wider than its cause.
- The outside check's crowd ignores a refusal of any code that races its first welcome, where only `too_large` needs it.
