# A Rust shard without receipts stops after an election

Found at f0f12b34 by a model testing the fixes to the SDKs and the command line.

**How it shows.** A program uses `shard::Feed` without `with_receipts`. After `gavel cluster lead`, the first transaction that names it makes `Feed::next` return `Stopped::Replaced`. It is a regression: built with 0.2.0's SDK, the same source goes on against the same cluster.

**Promise.** `Feed::with_receipts` is optional by its own documentation, and a failover stops no shard. The table of claims in [the protocol](../../docs/reference/protocol/README.md) exempted a shard without receipts from stopping for a higher session.

**Cause.** Two fixes meet. The cluster challenges such a shard with `held` and an alias, which is its session plus a time (`crates/state/src/shards/nonce.rs:54`). `Claimant::refused` takes any higher session for a successor (`crates/sdk/src/participant.rs:162`), and lacks the protocol's exemption.

**Fix.** The alias is now at least 2^52 above the session, and only a smaller step names a successor. A restore numbers sessions from the time in microseconds, which is below that until 2112. Released SDKs repeat any number, and Go's shards always send receipts, so neither needs a change.

Exempting shards without receipts was simpler, but one that had been away could then take the name back from its successor. An alias below the session has too few values to tell two histories apart.

**Control.** Work with no election before it reaches the shard.

**Tests.** `a_shard_without_receipts_outlives_elections` replaces the case that first showed it, which compiled a program. `an_alias_is_repeated_but_a_successor_is_left_alone` checks the rule.
