# Read errors that pass, on a majority, stop the group for good

**Found by** a model testing the fixes to disks and tokens.

**How it shows.** Two replicas of three each failed to read one sector for one start. With sound disks again, the group did not serve.

**Promise.** A majority with its data serves. Damage is promised to be survived only on a minority, but here the replicas destroy bytes that the disks still had.

**Cause.** `Folder::read` (`crates/storage/src/disk.rs:93`) garbles a block after two failures with no pause between them, and `DataDirectory::open` (`crates/storage/src/directory.rs:305`) spares only an indispensable replica. Any other cuts its log before it knows that the others can rebuild it. It came with 062a55ac.

**Fix.** The replica changes nothing, closes its ports, and reads again after 1 to 8 s. Before each try it asks its listed peers whether a majority follows a leader without it. Only then is a sector that still fails taken for damage.

Setting the files aside, and bringing them back at a later start, was considered. But the empty replica's run overwrites the witness, and may claim a generation. Only exiting would have left a lasting bad sector to the operator.

**Cost.** A rebuild after a bad sector starts a second later. If every peer runs 0.2.0, which cannot answer, the replica waits for its operator.

**Control.** The same on one replica. On a build from before 062a55ac, the group serves again.

**Test.** `passing_read_errors_stop_a_group` in `regressions/`.
