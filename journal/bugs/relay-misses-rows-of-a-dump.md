# After a restore, a relay can miss lost jobs whose rows come from a dump

Found by a model testing the outbox.

**How it shows.** Five rows are relayed after the cluster's backup and before the database's dump. Both are restored: either the dump is loaded row by row under a running relay, or it goes into a spare database that a migration made earlier, and the relay starts afterwards. The cluster has none of the five jobs, and their rows are not all listed as in doubt.

**Promise.** [The outbox](../../docs/guides/outbox.md#after-a-restore): a row that was relayed, and that the restored cluster does not know, becomes `in_doubt`. This is [a fixed bug](relay-installs-over-a-database-being-restored.md) in two other forms.

**Cause.** A dump is known by a row that was relayed before `made_at` (`crates/shards/src/postgres/outbox/relay.sql:35`). The first such row clears `made_at` (line 37), so rows that are loaded after that check are never looked for. A spare database's `made_at` can be earlier than every row, and its generation equal to theirs.

**Control.** All five are in doubt if the relay starts after the slow load, and if the spare's outbox is newer than the rows.

**Fix.** `made_at` has gone, and with it the reliance on a clock. Generations are drawn at random, so another outbox's differ, and a row that the check finds is given the current one. So any relayed row of another generation is unchecked, whenever it came. Relays keep sweeping for those, and never prune one. An index would find them at once, but making it in the upgrade would block `gavel.enqueue`.

**Cost.** A relay reads two pages of relayed rows with each round of chores, and a check writes each row once. A few old rows that are loaded into a large outbox are found only when the sweep reaches them.

**Test.** `relay_misses_rows_of_a_dump`.
