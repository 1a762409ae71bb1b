# H5: slow commits or recurring elections stopped every deadline

## How it showed

With syncs of 300 ms every write was acknowledged, but a lease, an attempt's timeout and a vote timeout of 4 s had not ended after 40 s. With a new leader every 8 s, an attempt limited to 10 s was running after 49 s.

## Cause

The leader called it a stall whenever its state was 750 ms old, although entries were committing. Each stall, and each election, gave every deadline its whole time again.

## Fix

A stall is now what keeps participants from being heard: the leader did not run for 750 ms, or its state is that old *and* most replicas are not serving. To spare healthy workers under overload, a lease's silence
is counted up to the last entry applied, and not up to now, so a queue that delays heartbeats delays their deadline as well.

A vote timeout starts afresh once. An overdue attempt gets until 2 s after the election or stall, once. Leases still start afresh with each leader, since an election must rerun nothing.

## Test

`crates/core/src/state/tests/deadlines.rs`, and `a_lease_runs_out_while_commits_are_slow` in the simulator's scenarios. The simulator's checker now asks for a full vote timeout after a transaction's first election or stall, and not after every one.

## Cost

The guarantees used to promise a fresh vote timeout after *every* failover. That cannot be had together with an end, so it is now weaker: a transaction that meets two long outages can time out just after the second. An attempt whose worker takes over 2 s to come back after an outage, and that is overdue, times out although it may have finished.
