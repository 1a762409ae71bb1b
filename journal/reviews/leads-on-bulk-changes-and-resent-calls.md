# Leads on bulk changes and resent calls

Testers left these untried. The model that fixed [bulk changes](../bugs/copies-of-a-bulk-call-drew-their-own-cut-offs.md) tried them afterwards, on real processes, once each.

| lead | result |
| --- | --- |
| A bulk retry into a queue that fills part-way, across a failover | Two at once, of 600 jobs of mixed sizes on seven keys, with the leader killed and 79 refusals for room: each ran once, in its key's order, and the totals added up to 600 |
| Bulk changes to jobs on the shelf | Three copies of one cancellation of 30,000, with 8 MiB for the backlog: each said 30,000, and a later job stayed |
| One job that a slow transaction would complete stops a cancellation | No. The other 2,500 were cancelled, and the command then said `outcome_unknown`, with that count and the cause |
| A page and the record of a cut-off among replicas of 0.2.0 | A change that began at the new replica ended at an old one, with exact totals, and all three gave the same audit |
| Late copies of a queue's change, and of a schedule's put and deletion | They undo nothing. There is a test now |
| A bulk retry of jobs that were on the shelf in a restore | Another tester showed that the restore lists those out of order. The retry follows the list |

By reading only:

- No refusal follows a step that has changed jobs: the count comes from the state, and a page that has changed any is answered.
- A gateway whose shared connection is closed resends its calls, which is now harmless.
- A late dismissal, abort or removal of a shard asks for what is so already. A late report of a shard's trouble changes only what operators are shown.
- **Not mended:** the digest of a schedule's put covers the token's id, so a copy that is resent under a replaced token counts as a new put. Leaving the id out would make this release's digests differ from 0.2.0's.
