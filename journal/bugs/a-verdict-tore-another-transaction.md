# A verdict on a key tore another transaction

**Found by** a review, and reproduced in three ways by a tester. Each takes two losses of the cluster, a shard that is away between them, and one key for two transactions.

- A right `abort` of the first later aborted one part of the second, which had been answered `committed`.
- An abort that the cluster proved by itself did the same, with no person asked.
- With every shard up, `doubts` showed both as one, and `commit` applied a part of the one that had aborted.

**Cause.** Doubts and verdicts went by the caller's key, which two histories can both use.

**Fix.** From cluster version 8, [each transaction has an origin](../decisions/a-transactions-origin.md), which its prepares carry, and a doubt is named by its key and origin.

**Tests:** `crates/state/src/tests/origins.rs` has the three ways, a doubt with no origin beside one with, and a transaction that spans the raise. `a_key_that_two_lost_histories_used…` now runs at version 7, whose rule it tests. The tester's three scripts pass.

**What is left.** Parts that were prepared before the raise, or listed to a cluster that was restored from a backup of version 7, have no origin, and share a verdict as before.
