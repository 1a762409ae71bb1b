# A replica with room for its keys, but not for their index, exits at every start

**Found by** a model testing the fixes to disks and tokens.

**How it shows.** Finish 4.5 million small jobs on three replicas with `--log-mib 8 --snapshot-every-mib 4`. That is 150 MiB of pages and 34 MiB of index. Empty one replica, and leave it 170, 178 or 186 MiB.
In each case it exited with "No space left on device", at both of two starts.

**Promise.** With too little room for even one copy, a replica waits and does not exit. A failed write may stop a replica, so only that note of 062a55ac is broken.

**Cause.** `FetchRoom::make` (`crates/server/src/disk/room.rs:80`) leaves 16 MiB, however many keys must then be indexed. A full disk in `Set::tidy` or `Set::warm_up` stops the replica.

**Control.** With 160 MiB it waits, and with 240 MiB it serves.

**Fix.** A fetch does not end until there is also room for 10 bytes for each new key. The index that was set aside is now freed with its pages, or a damaged replica would need room for two.

**Cost.** That index took 8 bytes a key, so a replica can wait with a little more room than it would have used.

**Tests.** `index_fills_a_rebuilt_replicas_disk` in `regressions/`, and `the_room_that_is_asked_for_an_index_is_enough_and_not_much_more`.
