# The wide fleet, a flood, a slow link and the storm

One run each on an otherwise idle 32-core machine, after [the change to the loops](../bugs/a-starved-gateway-kept-to-one-loop.md) and [those to homes](../decisions/patience-with-homes.md). The checker found no violation, and **each missed a limit.**

| row | result |
| --- | --- |
| `wide`, cut to 22 s, with both faults | Every call was answered, with no needless abort or rerun. But it carried 31,300 a second of 45,000, with a **p99 of 38 s** against an aim of 400 ms, and four elections. The generator was 12 s late, and gateways still changed homes 395 times. 0.1.0 has had a p99 of 1.5 s here |
| `flood` | No other token was refused, but their **p99 went from 13 to 446 ms,** against twice. The flood managed to offer 1.5 million a second of its 3, and had 305,500 saved. Four of its five streams ended early, for a reason that was not recorded |
| `slow-link` | Both ratios were met, at 0.31 and 0.66, but only beside a **p99 of 208 ms before the fault,** against 100. The 5 s after each fault had 80 and 102. **One probe had no answer for 3,002 ms** while the follower was slow, against 2,000. That was not traced. There were 21 changes of home, counting the nine first choices |
| `retry-storm` | **104 ms before the fault,** against 100; it had been 253. The storm's p99 was **1,701 ms,** against an aim of 500 |

The flood probably fills the replicas' windows, which hold 100 ms of work, and a transaction passes through the log twice. Giving a token that is being shed only a small part of the window was not tried.
