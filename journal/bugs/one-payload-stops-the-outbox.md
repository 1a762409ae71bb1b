# One payload can stop every relay of an outbox

Found by a model testing the outbox.

**How it shows.** `gavel.enqueue` takes `{"form": {"$serde_json::private::RawValue": "1"}}`. The relay exits with 1, saying "unsupported nesting of RawValue", and that row and the next stay `waiting`. The command line also refuses such a payload as not JSON, and an HTTP worker is given it as text.

**Promise.** [The outbox](../../docs/guides/outbox.md#what-is-promised): one job for each committed row, and no row holds up another.

**Cause.** A whole claim is read as one JSON value, with each payload as a `RawValue` (`crates/shards/src/postgres/outbox/table.rs:70`). The library refuses that name inside one, and any error in reading is fatal (`table.rs:199`).

**Control.** With another name for the member, both rows are relayed.

**Fix.** The database gives each payload as a string, which the relay never parses.

**Cost.** Quotes are escaped on the way. The command line still refuses such a payload without `--raw`, and says so.

**Test.** `one_payload_stops_the_outbox`.
