# Suspected: stock did not add up in two collapsed runs

Not a wrong outcome, as far as runs can show. **Found by** the lab's checker, in [two runs of the wide fleet](a-starved-gateway-kept-to-one-loop.md) on 5dec2d82 that were cut off with work unfinished. Their records were not kept.

**By reading,** such a run is bound to fail `stock_adds_up`. The check demands that nothing is reserved, and a part that is prepared and undecided is. That does not show that nothing else was wrong.

**Tried.** `tallowbrook-wide` at 0.19 of its size, on two cores, with 15 s of load and a drain of 150 s, once on c84d6e52 and once on 02264763. Both were still draining when my limit of 200 s ended them, so neither was checked.

**Repeated with a full drain.** On a65b1ea3, at full size on an idle machine of 32 cores, cut to 22 s, with the leader paused and a gateway killed. All three runs collapsed, with a p99 of 48 to 57 s, and drained.
Every call was answered, and the stock added up. The only promise broken was the 5 s, which is [another bug](../../docs/known-issues/no-processor-time-to-spare.md). 5dec2d82 itself, which was never released, was not run again.
