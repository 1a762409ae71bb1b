# A key that was too long for a commit to store stopped the shard at every start

A model testing the SDKs suspected this from reading.

**How it showed.** A prepare read a key of 70 kB from its payload and voted yes. The commit that wrote it could not be saved.

**Cause.** Only a prepare's writes were checked, in Go and in Rust.

**Fix.** Its reads are too. Go's error for a key that cannot be stored now shows its start. Storing such keys under a hash was considered, but scans could not keep their order, and an older SDK would not find them.

**Cost.** A prepare that only reads such a key is refused. A commit that writes one which its prepare never touched still stops the shard, with nothing lost, until its code is mended.

**Test.** `test_a_key_too_long_for_its_commit_to_store_gets_a_no`.
