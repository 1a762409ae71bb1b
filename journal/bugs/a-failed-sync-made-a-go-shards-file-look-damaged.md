# A failed sync made a Go shard's file look damaged

Found by a model testing the clients.

**How it showed.** One commit's `fdatasync` failed. Every later `Run` said that the file was damaged, and advised `AcceptDataLoss`, although a new process served it.

**Cause.** The commit was visible all the same, so the file was ahead of the checksums in memory.

**Fix.** After a failed commit, the next write, or read that disagrees, verifies and syncs the file as opening does, and rebuilds the index.

**Test.** `failed_sync_makes_a_go_shard_call_its_file_damaged`.
