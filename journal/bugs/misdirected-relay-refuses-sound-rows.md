# A relay that reaches another cluster can mark sound rows as `refused`

Found by a model testing the outbox.

**How it shows.** A relay's claim waits for a lock. Meanwhile its cluster goes down, and its address leads to another. The row that it claims becomes `refused`.

**Promise.** [The outbox](../../docs/guides/outbox.md#what-becomes-of-a-row): a row is `refused` only if the cluster will never take it. A relay that reaches another cluster exits.

**Cause.** `fate_after` takes any `invalid` for a fault of the row, even a refusal of the whole connection (`crates/shards/src/postgres/outbox/send.rs:125`). `check_role` gets the same refusal, and `invalid` is what it expects (line 135). By reading, the check after a restore likewise puts sound rows in doubt (`check.rs:32`).

**Control.** If the address leads nowhere, the row goes on waiting.

**Fix.** All three places take a refusal of the whole connection for no verdict on the row.

**Cost.** None.

**Test.** `misdirected_relay_refuses_sound_rows`.
