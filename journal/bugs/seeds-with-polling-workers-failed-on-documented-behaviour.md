# Seeds with workers that poll failed on documented behaviour

A model found it by running 2,000 fresh seeds, 200 of each range. Four of the 400 with such workers failed. CI runs 300 of those, and any change of timing redraws them. Both checks were wrong, and the product was not changed.

| seeds | failure | cause | now |
| --- | --- | --- | --- |
| 4410000105, 6410000088, 6410000139 | "all work must finish" | A burst of 200 jobs times out on every worker with a stream, and succeeds on those that poll. So the first are *failing*, and get a job every 10 s, as documented. The others take two a second, and the backlog fell steadily | After such a burst, each job that a take gets adds a second to the 60 s, up to the bursts' size. Work that is stuck earns nothing |
| 6410000159 | "the backlog must count what the state holds" | It held the endings of 125 takes' attempts, which have a documented bound of their own. The referee allowed nothing for them. Two of the seeds above failed so too, once they had more time | 96 bytes for each attempt that a take has started |

Both are wider limits, but only in seeds with workers that poll, and only by what those have done. No seed's story changes.

**A wrong guess.** At first only a take beside workers that were all failing earned its second. In seed 4420000253 the one such worker had recovered, but each retry still avoided it, as documented.

Not chosen: to make those workers quicker once all is healed, or to have the burst time out on them too. Either changes the workload of every such seed.
