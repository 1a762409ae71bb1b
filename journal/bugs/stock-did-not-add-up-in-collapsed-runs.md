# Suspected: stock did not add up in two collapsed runs

Open. **Found by** the lab's checker, in [two runs of the wide fleet](a-starved-gateway-kept-to-one-loop.md) on 5dec2d82 that were cut off with work unfinished. Their records were not kept.

**By reading,** such a run is bound to fail `stock_adds_up`. The check demands that nothing is reserved, and a part that is prepared and undecided is. That does not show that nothing else was wrong.

**Tried.** `tallowbrook-wide` at 0.19 of its size, on two cores, with 15 s of load and a drain of 150 s, once on c84d6e52 and once on 02264763. Both were still draining when my limit of 200 s ended them, so neither was checked.

**Next.** Give the processes every core once the load has ended, so that the drain finishes.
