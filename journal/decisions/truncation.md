# Truncation

**The problem.** An ex-leader restarts with 12,000 entries that were never committed. They must reach nobody. The obvious reading of "truncate the
uncommitted suffix" is to cut back to the commit index on the replica's disk.

**That loses acknowledged work.** A follower learns that an entry is committed one message after the client does. If two followers restart in
that window and the leader dies, the entry is gone. We keep this version as a planted bug, and the simulator catches it.

**What we do.** A restarted or deposed replica keeps its whole log, and applies only what it knows to be committed. The current leader's appends
cut the log at the first conflict. The replica serves once it has applied an entry of that leader's epoch, which it does only after the entry is on
its own disk, and so after the cut is.

**On disk.**

| option | |
| --- | --- |
| Shorten the file, sync, and write the replacements | Two syncs, several files, and a crash in between can revive entries whose checksums are still good. |
| Append the replacements, and let the later record win | Chosen. A cut and its replacements are one frame, so they survive or vanish together. |

Each frame's checksum is seeded with the one before, so leftovers cannot pass for new frames. The price is that reading old entries back must
pick among versions of an index. An index and an epoch together name one entry, so the core passes the epoch along.

**A mistake.** We took a segment's starting index to grow from each segment to the next. After a cut it does not, and losing the oldest segment could
put the log's base beyond the snapshot. A review found it; the base is now the lowest over all segments.

**After a failed sync** the page cache can show bytes that will never reach the disk. We considered cutting the log at the witness's mark, which is
simple, but turns a witness that is merely out of date into lost data. Recovery instead writes the newest segment out again, and syncs it.
