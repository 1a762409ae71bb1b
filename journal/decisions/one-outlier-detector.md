# One outlier detector, and followers that depose a slow leader

**The problem.** "Twice the usual delay, plus 10 ms" was written five times, over moving averages, with three kinds of patience. A slow leader had to hand over across its own bad links, which took 1.3 s. A leader's distance counted as slowness.

## What was built

`crates/outlier` has the rule once, and a detector that sums the *time* for which a delay has been an outlier. Replicas use it on each other, and gateways on replicas. Replicas compare gateways by the rule alone, since those report averages.
The sum has three thresholds: 0.2 s for a move, 0.5 s for a warning, and 1 s for an election. Followers that agree take no more of the leader's log, and elect another. The leader's count of its own pauses has gone, since the followers' clocks run.

The measure is each peer's part in a commit: its heartbeats' round trip beyond the least ever seen, plus its writes. **The leader's own time to commit was not used.** It is also long when a majority needs a laggard, where an election can only do harm.

## What failed

| form | what happened |
| --- | --- |
| an election after 0.5 s | six tests failed. A single stall of the leader's disk deposed it, and so did the onset of a crowd, which fills the leader's network first. It is 0.5 s only if its heartbeats are over 80 ms late |
| 0.5 s for moves too | two tests failed: a hung disk closed its replica before the streams had left, and a disk that was late a third of the time was not left in 5 s |
| a sample at each tick, with long silences left out (9fb93a1b) | a lossy leader is silent for most of the time, and stayed for 1.27 s at full size. Now each pulse is a sample, and a silence counts once pulses have been held up |
| the lower median of the other peers, as before | three of four replicas sent their streams away together, probably as their shared disk stalled. The observer now counts itself, and takes the upper median |

## What it gained

Little that shows at full size. In [the last runs](../runs/failover-timelines.md) the [shorter timeout](a-shorter-timeout-under-load.md) replaced both bad leaders before the detector could. `lossy-leader` passed, and `slow-link` still fails.
In the exact tests, a leader with round trips of 90 ms is replaced within 650 ms, with none of its own messages needed, and regions 30 to 80 ms apart find nobody late.

It is quicker to drain an embedded gateway. In twelve minutes on a very busy machine, where commits stalled for up to 3.7 s, replicas asked their streams to move six times, all within 17 s. The old code, beside it, never did.

## What stays

- **`thin_leader.rs`.** While one long message is arriving, no delay says whether another replica's link is any better. Only its samples do.
- **The probation of a successor,** and the excuse for a leader in a crowd, with their known issues. Each has a test that demands the opposite of its issue.
- **The margin of 10 ms.** A smaller one was not tried.
