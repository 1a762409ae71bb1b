# A replaced primary called committed work lost

**Found by** a tester, in five of eight synchronous failovers in which the old primary stayed up. The adapter stayed on it. For each transaction that committed on the new one, it told a person to make the changes by hand, and it ended no orphan.

**Cause.** The adapter looked for a promoted server only while a request hung. Only a checkpoint can hang, and none was due, since no marker matched.

**Fix.** A missing branch is reported, or written off, only after two proofs that follow the finding. A checkpoint must succeed, which a primary that has lost its synchronous standby cannot do.
And the URL must lead to no successor: on PostgreSQL a later timeline at any of its addresses, and on MySQL another server. The second covers an asynchronous failover, and an address that has moved.

An idle shard that takes branches and has synchronous standbys now saves a checkpoint every 2 s, as the outbox's relay already wrote its lease. Logging in to every listed server every few seconds would also have worked, but fills their logs.

**Cost.** One query every 2 s on an idle PostgreSQL, and one write with it if there is a synchronous standby. A batch of losses costs a checkpoint, and a login for each address.

**Test.** `test_an_adapter_leaves_a_primary_that_has_been_replaced`, with both kinds of standby.

## Two more triggers

A tester found both in the first fix.

- **Vetting stopped the commit that would have led the adapter away.** The cluster asks the adapter about a token's first branch. On the old primary there is none, so nothing committed, no branch was ever missing, and the adapter stayed for good. Each fix was right alone. A denial now waits for a search for a successor. Our first try answered at once and then searched: the answer was saved on the old primary, so the adapter was quarantined on the new one. Test: `test_a_tokens_first_branch_leads_the_adapter_to_a_promoted_standby`.
- **A successor at `max_connections` counted as none,** so a person was told to repeat committed work. The search now waits for such a server. The watchdog does not, since a review saw that it would then miss a primary that froze meanwhile. Only the tester's script shows it. A successor that is silent or restarting still counts as none.
