# A rate limit falls short over HTTP

A model testing the core found this at a65b1ea3 and cluster version 6, on real processes. `regressions/run rate_limit_falls_short_over_http` shows it. It came with offers.

**How it shows.** A hundred takes wait on a queue with a backlog and a `max_per_s` of 100. These are its starts a second, from one run of each:

| each sync takes | 0.2.0 | now |
| --- | --: | --: |
| no time | 100 | 100 |
| 50 ms | 100 | 72 |
| 200 ms | 57 | 18 |

**The promise.** [`max_per_s`](../../docs/guides/queues.md#pausing-and-limiting-a-queue) is how many attempts may start in a second. Only the upper bound is promised to the letter, and that holds.

**Cause.** `change_limiter` (`crates/state/src/queues/limits.rs:118`) keeps a slot for each offer, but a slot is taken only at the claim, and one that is older than `BURST`, 100 ms, is forgotten. So once a claim takes longer than that, the slots that were kept for it are lost.

**Control.** With no limit and syncs of 200 ms, the same takes start 120 a second.

**Fix.** Offers are spaced by the rate themselves, however many are still unclaimed, and one that comes to nothing gives its slot back. Starts are spaced as before, so the bound holds. A claim that comes too early leaves its offer standing, and is sent again, which costs it an entry.
Tests: the case above, and `a_rate_is_reached_and_not_passed_however_long_claims_take`.
