# Text that EUC_JP alters stalled the outbox and stopped the shard

Found in 0.2.0 by a model testing the PostgreSQL shard and the outbox.

**How it showed.** A row with a numero sign in its key was never relayed. A payload with U+00A6 had a restarted adapter say that the cluster had lost work.

**Cause.** Both relied on text coming back unchanged from a trip between UTF-8 and the database's encoding.

**Fix.** The relay names a row by its key's bytes, and writes errors in ASCII. Naming it by id would need another index. A try saves its payload from hex.

**Cost.** A try sends its payload to the database twice.

**Test.** `a_key_that_does_not_survive_a_trip_through_utf_8_is_relayed_in_its_turn` and `a_try_saves_its_payload_exactly_whatever_the_encoding`.
