# H5: slow commits or recurring elections stopped every deadline

## How it showed

With syncs of 300 ms every write was acknowledged, but a lease, an attempt's timeout and a vote timeout of 4 s had not ended after 40 s. With a new leader every 8 s, an attempt limited to 10 s was running after 49 s.

## Cause

The leader called it a stall whenever its state was 750 ms old, although entries were committing. Each stall, and each election, gave every deadline its whole time again.

## Fix

A stall is now what keeps participants from being heard: the leader did not run for 750 ms, or its state is that old *and* most replicas are not serving. To spare healthy workers under overload, a lease's silence
is counted up to the last entry applied, and not up to now, so a queue that delays heartbeats delays their deadline as well.

Timeouts count the time in which the cluster served (`state/deadline.rs`). Besides, a vote timeout starts afresh once, and an attempt gets until 2 s after an election or stall, once. Leases start afresh with each leader, since an election must rerun nothing, but [not for ever](h5-a-dead-worker-outlived-every-leader.md).

## Test

`crates/core/src/state/tests/deadlines.rs`, and `a_lease_runs_out_while_commits_are_slow` in the simulator's scenarios. The simulator's checker now asks for a full vote timeout after a transaction's first election or stall, not counting later ones.

## Cost

Two promises conflict. One was a fresh vote timeout after *every* failover. The other is that every transaction reaches an outcome. With a dead shard, and an election more often than the timeout, the first
forbids an abort for ever. The second is kept. What the first was for still holds: a shard has its whole timeout of service, less 0.1 s for each outage after the first.
The promise that is given up is a known issue, with a test: `known_issue_a_second_failover_does_not_start_a_vote_timeout_afresh`.

## Attack

The first fix restarted a timeout once, and let later outages count. So a second outage aborted a transaction whose shard had hardly been heard, and made an `at_most_once` job `lost` though it had finished in time.
An attempt that began just before an outage had 2 s, whatever its timeout. The two `a_second_outage_takes_no_time…` tests, and the election test in `jobs.rs` with its earlier figures, failed until outages stopped counting.
The three original scripts hold after that change.

That change was then read by somebody else. No deadline comes early by its arithmetic, and each ends. But an outage is dated from the last entry that commits, and an idle leader appends two more, 200 ms apart, after it has lost its majority.
So about 0.5 s of an outage can count, and not 0.1 s, and a stall of under 750 ms counts in full. The guarantees now say so. This was not run.

**The two replaced tests** in `deadlines.rs` were reviewed. They counted time with no service against a timeout, which was the bug. The vote's is as exact as before, and ends sooner.
The attempt's takes 10 to 12 s, where it took exactly 12: the upper bound is the same, and the grace is held by `a_second_outage_takes_no_time_from_an_attempts_grace`.
The old schedule, with no service at all, lives on in `a_vote_timeout_ends_even_if_every_entry_follows_an_outage`. Together they are as strict.
