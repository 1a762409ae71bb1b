# Auditing the state

## The problem

Testers found starved jobs and idle workers that every test had passed. Replicas agreed on them, and the random tests lifted every limit before they asked for progress. Those also ran only at cluster version 5.

## What was built

`State::audit` rebuilds the state from its rows, and compares the counters and indexes. It counts each concurrency key's jobs, pages included. From version 6 it also demands a named reason for each job at a queue's front that waits beside a free slot.
`State::audit_starts` looks at what one entry has started, since afterwards a limited queue's limit would excuse anything.

The state's tests audit after each entry at which they restore their twin, and the random logs after each step, at either version and across the raise. The simulator audits every start, and the whole at every sixteenth entry.

## Choices

- Reasons go stale: a stalled pool is looked at only every 100 ms. Excusing every stalled pool would have excused the bugs, so the audit makes those checks on its own copy first. It leaves other pools alone, so a check that was never queued is still found.
- It shares the rules of fitness with placement, and not the search. So it finds a job that the search misses, and not a rule that is wrong.
- One state cannot show that a drain never ends. `crates/state/src/tests/limited_queues.rs` runs random fleets for that.

## What it found

Before their fixes, it found [the starved last attempt](../bugs/a-limited-queue-starved-a-job.md), [the idle workers](../bugs/a-rate-wasted-shared-workers.md) and [the unread page](../bugs/dead-shards-filled-queues.md). It does not see refusals, or a rate that falls short.
It also found [an index that depended on snapshots](../bugs/a-removed-shard-was-unused-on-some-replicas.md), which nobody knew of.
