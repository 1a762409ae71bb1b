# Made-up branches closed a shard for good

**Found by** a tester. A token that was limited to one queue, with no access to the database, submitted names that nobody had prepared. Each was answered `committed`, and stayed in the shard's backlog as a loss, until the shard refused everybody.

**Cause.** The entry that saves a transaction of branches commits it, on the caller's word.

**Fix.** A replica takes that word only from a token one of whose branches the shard has confirmed, and only while half of the backlog is free. Otherwise it asks the adapter first. [The decision](../decisions/vetting-branches.md) has the options, the cost, and what is left.

**Tests.** `sdk/conformance/test_branches_made_up.py`, and those in `crates/server/src/api/vetting/credit.rs`.

## Many shards together

A tester closed six of seven shards with a believed caller. `crowding_of_branches` allows each shard a fixed part of the memory, while admission goes by what is free in the whole cluster. Counting a shard as crowded once half of all transactions' memory is used would mend it, but would also make honest callers wait for their adapters under any large backlog. It is a known issue.
