# Losing a region

## The problem

A trial of 0.3.0, at about 100,000 operations a second over regions 12 to 28 ms apart, lost the leader's. The p99 of the next 5 s was 0.9, 1.7 and 3.5 s, and two runs of three had a needless election.
The target is one election, a p99 under 500 ms for work that does not need that region's shards, and no second above 300 ms as it returns. `workloads/region-loss.toml` asks for that.

**No run has shown the target met on real processes.** The machine had a load average of 100 to 550 on 32 cores. Two runs at full size never drained. Six at a fiftieth, on 0.3.0's servers, had a p99 of 38 s or more before the fault, and broke promises of liveness. The logs of the first two were still the best evidence, since noise is what causes a needless election.

## What was found

**None of these changes is in the product.** Only the workload is. The four to consensus are in commit ae76f898, and wait for a whole run of the simulator's seeds: see [the review](../reviews/losing-a-region.md).

| cause | how it showed | proposed change |
| --- | --- | --- |
| The leader of a bare majority stepped down when either follower was silent for 50 ms. The election then needed that very follower | in both real runs: "stepping down", 4 and 5 s after the failover, and pauses of 590 and 371 ms. In one the same replica won again. In a schedule, 70 ms of silence sufficed | it waits for as long as they count as in touch, which is 200 ms, unless the voters that were alive until then are a majority without it. So a deaf leader of a whole group goes as soon as before |
| An election's timeout allowed for the nearest majority, which had gone with the region and still counted as in touch for 200 ms | a schedule: with two regions 2 ms apart and a third at 80, 3 of 12 failovers of three replicas took a second election, and 590 ms for 438 | it allows for the furthest voter. That delays only the fallback, and not the succession |
| A replica that returned still found the leader slow from before it went | in a real run, one voted to depose the leader 370 ms after it was back, before the two were in touch. Whether its evidence was old is not known. In a schedule, two such and one other deposed a leader | a silence of 1.1 s clears the evidence |
| A new leader assumed that its voters were level, and learned better from a rejection | schedules: 348 ms where the messages need 300, at 30, 60 and 80 ms | after its short probe, it also sends from where each voter's pulse says that its log ends |
| Beyond 75,000 waiting calls the oldest ends, and a caller that submits again at once ends the next | by reading only. At full size the lost shards hold up 24,000 calls a second | none. See below |

In the simulator, with the first draft of those changes and at 50 transactions a second, the worst wait is about 212 ms after the loss, and under 50 ms as the region returns. That has no backlog, and no shard in the lost region.

## Wrong guesses, and what was not built

- Split votes. No schedule had one: 144 failovers over six maps, in which only the timeout above cost an epoch.
- A hand-over on the return. At these distances no replica is twice as far as another. With `--leader-zones` there is one, as asked.
- Skipping the pre-vote, since pulses already show who would win, saves a round trip. But the pre-vote also settles rivals, and a bare majority cannot afford a split.
- Keeping a bare majority's leader for 1.1 s. Where only one of its links is cut, a follower could lead, and would wait that long.
- Keeping it for 0.5 s, which covers TCP's least timeout. That was built (ed444626), and broke an existing scenario: a replica that served, under a leader, after the network had healed, could not answer a read. Replicas refuse requests from 200 ms on, so the proposed wait ends there too. The price is an election after a silence of 200 to 550 ms.
- Refusing an evicted repeat as `overloaded`. That was built (82e590ed), and not taken: [the review](../reviews/losing-a-region.md) says why.

## What would be left

- A silence of over 200 ms in a bare majority costs refusals and an election. A packet that TCP has to time out is enough. To ride that out, replicas would have to hold requests for longer, and the leader with them.
- Callers that submit again at once can keep each other's waits ending, beyond 75,000 calls.
- No test in CI loses a region on real processes. One was written (57a3340f), and has never passed.
- Jobs go to the lost region's workers until their leases end. The report's `started` shows that, and no expectation covers it.
- Whether the returning shards' votes, which always pass, crowd out new work needs a quiet machine.

## The known issues of consensus

None has a fix that is both sound and simple, and all stay open.

| | why |
| --- | --- |
| a majority waits for a newcomer; a laggard in the majority | their proofs stand |
| a slow successor | its test and the one against going round are the same run. The patch in `unmerged` buys it with one more election in an overload |
| a slow link passes for distance; a slow leader under congestion | the replicas see the same in the sound case and in the faulty one |
| a dead worker through constant elections | a closed stream would be evidence only while its gateway outlives the elections. A whole fix must carry heartbeats across leaders |
