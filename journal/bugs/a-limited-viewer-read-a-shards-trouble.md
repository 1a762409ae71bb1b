# A limited viewer read another team's data in a shard's trouble

**Found by** a review, and reproduced by a tester. A viewer's token for one queue may not list shards. But the history of its own job, which waited for a shard, gave that shard's report: a database's error about another team's transaction, with its argument.

**Cause.** `causes_of` did not know who was asking.

**Fix.** A token that is limited to some queues is told that the shard has reported a trouble, and not what it is. The list of shards, which is the only other place that shows a report, already refuses such a token.

**Test:** `a_limited_token_is_not_shown_what_a_shard_has_said`. The tester's script passes.
