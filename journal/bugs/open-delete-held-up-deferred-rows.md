# An open DELETE of deferred rows held up their queue's others

Left over from [the first fix](a-paused-relay-or-an-open-delete-stopped-the-outbox.md), and noted by the model that made it.

**How it showed.** With 2,500 deferred rows being deleted, a later one waited although its queue had room.

**Cause.** A claim chose each queue's oldest deferred rows, and only then dropped the locked ones.

**Fix.** It skips locked rows as it chooses. That alone would let the rows behind a locked one in its concurrency key fill the share, so it skips those too.

**Cost.** Each claim of deferred rows passes all of those again.

**Test.** `an_open_delete_of_deferred_rows_holds_up_only_their_concurrency_keys`.
