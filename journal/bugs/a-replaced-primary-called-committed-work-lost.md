# A replaced primary called committed work lost

**Found by** a tester, in five of eight synchronous failovers in which the old primary stayed up. The adapter stayed on it. For each transaction that committed on the new one, it told a person to make the changes by hand, and it ended no orphan.

**Cause.** The adapter looked for a promoted server only while a request hung. Only a checkpoint can hang, and none was due, since no marker matched.

**Fix.** A missing branch is reported, or written off, only after two proofs that follow the finding. A checkpoint must succeed, which a primary that has lost its synchronous standby cannot do.
And the URL must lead to no successor: on PostgreSQL a later timeline at any of its addresses, and on MySQL another server. The second covers an asynchronous failover, and an address that has moved.

An idle shard that takes branches and has synchronous standbys now saves a checkpoint every 2 s, as the outbox's relay already wrote its lease. Logging in to every listed server every few seconds would also have worked, but fills their logs.

**Cost.** One query every 2 s on an idle PostgreSQL, and one write with it if there is a synchronous standby. A batch of losses costs a checkpoint, and a login for each address.

**Test.** `test_an_adapter_leaves_a_primary_that_has_been_replaced`, with both kinds of standby.
