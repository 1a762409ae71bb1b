# A short lease ran out before a failed gateway was left

## How it showed

By reading, and then on real processes. For up to 10 s [after an outage](the-end-of-an-outage-moves-streams.md), a stream bears 1.9 s of silence. With `--worker-lease 1s`, a gateway that was frozen then cost its healthy worker an at-most-once job, in three runs of three.
Other rows of the protocol's table of worst cases pass a short lease too, in a crowd or behind a gateway that is cut off.

## Cause

The SDKs' timers were worked out for the default lease of 4 s, but a lease can be as short as 1 s.

## Fix

For 4 s after anything that sends workers looking, the leader treats every shorter lease as one of 4 s. That is its own election, an outage, or a replica that it cannot hear; or any replica's word, in its heartbeats, that it has stopped serving a gateway with streams,
or that such a gateway's link has closed or been silent for 0.4 s. Otherwise a short lease ends as soon as ever. Nothing changes for a lease of 4 s or more.

| considered, and not built | why not |
| --- | --- |
| shrinking the SDKs' timers with the lease | a gateway takes 1 s to know that it is cut off. For a lease of 2 s they would have to shrink to a quarter, and crowds rely on them |
| refusing a lease of under 4 s | it takes away a setting that is sound while nothing else fails |

## Test

The simulator's `short_leases.rs`. Each story of a failure is first told with no stretch, and must cost the lease. The case on real processes kept its job in three runs of three.
The random seeds stretch no lease, since amid their faults few would then end.

## Cost

With a short lease, a dead worker's jobs wait up to 4 s after the failure of any gateway or replica, even one that it did not use. One more field in the replicas' heartbeats.

## What is left

A worker whose own path fails, to a gateway that the replicas still hear, looks exactly like a dead one. Its search can take as long as the table says.
So the setting was not sound after all, and `--worker-lease` now refuses less than 4 s. The stretch stays for HTTP workers, who choose their own leases and their own timeouts, and for sessions that began with a shorter one.
The marked test demanded a search within 2 s. It is now `the_shortest_lease_outlasts_the_search_from_a_silent_gateway`, and `bad_setup.rs` demands the refusal. The conformance suite's lease went from 2 s to 4 s, and its waits with it.

## Review of the tests that it touched

**The conformance suite had been eased without being edited,** since its lease is 2 s.

- In `test_failover.py` the paused worker still held its lease when it was woken, with each of the four SDK styles. The pause and the orders now go on until it has lost it, about 1 s more, and the test fails if it never does.
- Three tests that show a lease to be kept could have passed on a stretched one, soon after the cluster's start or another test's failure. They now wait until leases are short again.

**The random seeds are not eased** by a `failover_lease` of 1 s. No lease there is shorter, so they run as they did before this fix. They do not test the stretch.
In a trial build with 4 s, seeds 0 to 1,999 broke no promise, but only 8 leases ended, where the suite demands 100.

## Attack

Read only: a stretch can only lengthen a lease, and never beyond what the default lease would get. No fault was found in it.
