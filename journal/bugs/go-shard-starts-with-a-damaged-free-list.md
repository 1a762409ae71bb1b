# A Go shard does not notice damage to its file's list of free pages

Found at f0f12b34 by a model testing the fixes to the SDKs and the command line.

**How it shows.** The guide's shard sells 600 seats and stops. One bit flips in bbolt's list of free pages, which then names a page of seats. The shard starts, and a second sale of one of them commits. Other such flips make it panic while it serves. 0.2.0 has no check at all.

**Promise.** `OpenDisk` "reads all the data, and fails if that is damaged", and the known issue that remains covers only damage while the shard runs.

**Cause.** `verify` (`sdk/go/shard/checksum.go:50`) sums the entries, which are intact. The list has no checksum, and the next writes, beginning with that of `OpenDisk`, take pages from it.

**Fix.** `OpenDisk` runs `Tx.Check` before its first write, and refuses the file at any complaint. That costs a second pass over the pages at each start.

**Control.** After a restart with no damage, second sales are refused.

**Test.** `go_shard_starts_with_a_damaged_free_list`.
