# In reserve mode, a failed try ran again behind a later one

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** After the adapter was killed, a withdrawal was paid from a deposit that followed it in the log.

**Cause.** A failed try freed its keys while its vote was only in memory, and the next try commits by itself.

**Fix.** It keeps its turn until a checkpoint has saved its vote.

**Cost.** Failed tries of one key take a checkpoint each.

**Test.** `a_try_does_not_follow_a_failed_one_of_its_key_until_that_is_saved`.
