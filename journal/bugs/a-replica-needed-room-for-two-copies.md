# A replica needed room for two copies of itself

**Found by** a model testing storage.

**How it showed.** In three ways, each of which made a follower exit with "No space left on device" at every start:

1. It was down while a shelf of half the disk turned over.
2. One bit of its snapshot was flipped, on a disk that was 59% full.
3. Under Btrfs, it had filled its disk with a partial copy. It stayed down even once the cluster had shrunk.

**Cause.** Room was always freed after the write that needed it. Obsolete pages went only once the fetched snapshot was saved, `damaged` never went, and a start wrote to the log before it cut the archive back.

**Fix.**
- A fetch checks the room before each piece, and ends with 16 MiB left. The replica stays up, and a later fetch goes on from there.
- When the room is short, it first punches out its own pages that the sender's saved marks no longer hold. Applying the log reads no page, and a vote speaks only for the log, so the disk keeps its standing.
  After a crash those pages read as damaged, never as absent. This is done only if the log is gone: a replica whose log reaches the snapshot may be elected, and must be able to send its own. A shortcut that does not fit is declined.
- In `damaged`, the log and snapshot go only while the others have a leader without this replica, and a page only once its good copy has come. The rest goes once the replica is confirmed and serves.
  None goes while there is ample room, and a directory that may have decided things alone never does.
- A start deletes `snapshot.new` and the pages after its snapshot before it writes. It does without the copy of a torn write that was never acknowledged, and without the text of a note of damage, if they do not fit.

**Not chosen.**
- *Wipe the returning replica and rebuild it as stale.* That turns an absence into a lost disk, and copies keys that it has.
- *Reuse the pages in `damaged`.* Holes break the shelf's chain of checksums, so a page from a forked history would pass.
- *Delete all of `damaged` as soon as the others serve.* It may hold the only good copy of a page.

**Cost.** A look at the free space for each megabyte fetched. A file system that cannot punch holes frees only the ends of files.

**Tests.** `returning_replica_needs_room_for_two_shelves` and `rebuild_needs_room_for_a_second_copy` in `regressions/`, and `a_start_frees_a_partial_copy_before_it_writes`.
