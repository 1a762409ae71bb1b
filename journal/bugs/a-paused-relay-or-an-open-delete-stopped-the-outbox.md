# A paused relay, or an open DELETE, stopped the outbox

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** Beside a paused relay on a Unix socket, no row was relayed in 40 s. Beside a `DELETE` of a row that was being sent, another waited 8 s.

**Cause.** PostgreSQL sends a statement's rows before it commits, so a full socket kept the relays' lock. Marking a row waited for it under that lock.

**Fix.** Each step sets its answer aside, commits, and only then sends it, all in one message. Marks skip locked rows, the check after a restore comes back to them, and a claim of fresh rows looks past any number.

**Cost.** Each claim passes all the locked rows again. Deferred rows [were mended later](open-delete-held-up-deferred-rows.md).

**Test.** `a_relay_that_pauses_with_a_full_socket_holds_up_no_other`, `an_open_delete_of_a_row_that_is_being_sent_holds_up_no_other` and `an_open_delete_of_more_rows_than_a_claim_holds_up_no_others`.
