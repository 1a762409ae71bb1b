# A shard or worker that has seen a higher epoch than its cluster's ignores all work, and nothing says so

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run shard_with_a_higher_fence_hangs_in_silence` showed it.

## How it shows

Three replicas run on old copies of their disks, and reach epoch 11. They are rebooted on their current disks, as the runbook says, and serve in epoch 5.
A shard that had no work meanwhile is listed as attached and not quarantined, with no fence. Its transactions abort with "did not vote in time", also after it is restarted. A worker that kept running is counted in the status, and runs nothing. Neither logs a line about it.

## The promise

[The runbook](../../docs/operating/runbooks/shard-ahead.md) works as printed, and leaves only a shard that took part in lost work in trouble. A cluster that has gone back is meant to be reported by its shards.

## Cause

`Fence::open` (`crates/sdk/src/participant.rs:91`) keeps the higher of its own epoch and the session's, and goes on. A session is opened through the log, so a lower epoch in the answer to a new process's claim shows that the cluster has gone back.
`Fence::admit` (line 100) then drops every delivery. A claim does not carry the fence, so the cluster cannot quarantine the shard, or move past that epoch. The Go and Python SDKs were not tried.

## Control

With fewer elections on the old disks than on the current ones, the shard votes.

## Fix

A participant remembers what its fence was when it made its latest claim. That claim goes through the log after all that it had heard, so a grant in a lower epoch proves that the cluster has gone back. It then stops as quarantined, names both epochs, and points to the runbook. All three SDKs and the PostgreSQL adapter do so.

Comparing with the fence as it is when the grant arrives would be wrong: a stream that was given up can raise it meanwhile, in a sound cluster. Lowering the fence would break the promise that it exists for. Having the claim carry the fence, so that the cluster moves past it, would let any worker set the epoch.

**Cost.** A person must restart the worker, or raise the epoch for the shard. A fence that passes the cluster's epoch only after the claim was made is noticed at the next claim.

**Tests.** `shard_with_a_higher_fence_hangs_in_silence`, and `sdk/conformance/test_going_back.py`.
