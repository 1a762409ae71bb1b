# Three leads of lost work

Each was tried on real processes, or read where that is said.

| lead | result |
| --- | --- |
| After the outbox's database is restored, a reused id passes as relayed with no job | **It shows.** With the same key and payload the row is `relayed`, and there is no second job. With another payload it is `refused`, and with the default key there is a job |
| A second restore from the same backup loses the shards' counts | **It showed,** and [is fixed](../bugs/repeated-restore-forgets-a-missing-shard.md) |
| `issued_at_ms` differs between copies of a delivery | By reading, only above its low 42 bits, which neither the cluster nor any SDK compares. The comment in the `.proto` was wrong |

The first is what a key promises: a repeat has no second effect. The relay sees just the same when a program repeats a key after its row was deleted, or a hand-made outbox had sent the row, and the guide promises no second job in both cases. The guide now warns of sequences.
