# A Go shard does not notice damage to its file

Found in 0.2.0 by a model testing the SDKs.

**How it shows.** The guide's own shard sells a seat, and the sale is `applied`. One bit flips in that seat's key while the shard is stopped. It starts with no complaint, and a second sale of the seat commits.

**Promise.** [The guarantees](../../docs/guarantees.md#transactions-are-atomic): a shard that comes back knowing less than it had voted for or acknowledged is quarantined. No page says whether a shard's disk is trusted not to rot.

**Cause.** `OpenDisk` (`sdk/go/shard/disk.go:24`) uses bbolt, which has checksums only on its two meta pages, and the SDK adds none. The cluster judges only the position and the receipts, which are intact. The records of undecided parts, with their payloads, are no better protected.

**Control.** After a restart with no damage, the second sale is refused.

**Fix.** Each write adjusts a sum of every entry's CRC-64, in a bucket of its own. `OpenDisk` recomputes it, and refuses a file that differs. A checksum beside each value would have missed this very case, since a damaged key is simply not found.
The sum names the transaction that saved it, so a file that an older SDK wrote last is taken as it is, and a rollback needs no step.

**Cost.** A start reads all the data, and each write first reads the entry that it replaces. Neither was measured.

Damage while the shard runs [was closed later](running-go-shard-served-damaged-data.md).

**Tests.** `go_shard_serves_damaged_data`, and `sdk/go/shard/checksum_test.go`.
