# The outbox can finish its check with a lost row unlisted

Found in 0.2.0 by a model testing the outbox.

**How it shows.** A row's job is saved, and the cluster and the relay are lost before that is recorded. A transaction then commits 1,000 rows that it had enqueued earlier. After the restore, the relay says that it has checked every row, and 8 s later the first is still `waiting`.

**Promise.** [The outbox](../../docs/guides/outbox.md#after-a-restore): a row that was being sent, and that the cluster does not know, becomes `in_doubt`, and the list is whole once the relay has logged that line.

**Cause.** `outbox_unchecked` (`crates/shards/src/postgres/outbox/relay.sql:146`) covers only relayed rows. A row that was being sent is looked for only when it is claimed, and `outbox_oldest_fresh` (`:27`) keeps giving the same oldest rows, which the closed cluster refuses.
By reading, one earlier row of the same concurrency key is enough, since `send_in_order` (`send.rs`) stops at the first that is unsent.

**Control.** With 10 earlier rows, it is in doubt.

**Fix.** After the relayed rows, the check takes the waiting ones that went to an earlier generation, and ends only when none is left. That costs a pass or two over the waiting rows after each restore.

**Test.** `outbox_list_of_doubts_is_not_whole`.
