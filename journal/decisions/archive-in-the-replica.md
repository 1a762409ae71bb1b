# The archive as the replica's store of keys

[The archive](archive.md) was built and measured alone. This is about joining it to the replica (da19681), and what reading it afresh found.

## What it gained by itself

48744d6 against the archive, in turn on a quiet 32-core machine: five replicas, 90,000 operations a second with UUIDv4 keys, for 10 s. So fjall held only a million keys, which flatters it.
Processor time is in µs for each operation on each replica. Probing moved to the core's thread, and is in that row.

| | fjall | archive |
| --- | --- | --- |
| storing and looking up | 2.20, 1.78, 1.68 | 1.06, 1.20, 1.14 |
| reading repeats, on the pool | | 0.19, 0.20, 0.19 |
| snapshots and merging | 1.26, 0.75, 0.79 | 0.10, 0.09, 0.09 |
| the core's thread | 9.8, 9.6, 9.9 | 9.8, 9.6, 9.9 |
| peak memory, MiB | 753 to 945 | 358 to 443 |
| p99 to decided, ms | 523, 49, 146 | 135, 35, 127 |

**The aim of 1 µs a key is missed in a cluster,** where the archive alone took 0.75 in all. The appending thread also clones and frees each record, and is woken and writes once for each entry. That is a guess: it was not profiled.

With 100 million keys of history, in one run at 45,000 a second, p50 and p99 to decided were 11 and 28 ms, with no election. A restart served in 2.0 s.
An emptied replica served in 22 s: 9.4 s to fetch 3.6 GB, 8.6 s to save and index it, and then a second shortcut of 4.5 MB. The highest rate with that history was not measured, nor was one with too little memory for filters.

805,445 keys that 0.1.0 had stored in 95 MiB became 35.0 MB of pages, or 43.5 bytes each, with the same SHA-256 on three replicas. On four busy cores, in a debug build, staging took 5.4 s and the import 1.4 s.

## Equal bytes after format 4

Replicas' snapshots are at different entries, and each has swept different keys. A leader may also have to send a snapshot before it can commit anything.

| option | |
| --- | --- |
| import at the start, in the order of finishing | the swept prefixes differ, and checksums are chained, so no page would ever be equal |
| keep imported keys in a local archive of their own | no repair or incremental backup for them, and a third place to look, for good |
| keep fjall until the upgrade's entry | the old transfer, backup and write paths would all have to stay |
| **stage them in a provisional archive, and sort that at an entry** | chosen. It writes each key twice, but snapshots, transfers, backups and restores work before the import with no code of their own |

The import leaves out what had expired at the upgrade, which is a constant in the state. A horizon from the batch in hand would have made the bytes depend on batching.

## Smaller choices

- **The secret** is offered in each leader's first batch, and the first offer stands. A record comes back with an 8-byte SipHash tag and the secret in place of its fingerprint, so whoever compares needs no access to the state.
- **Failed and lost jobs** have an archive of ids. A set in the snapshot, or in memory, would grow by about 50 bytes for each job when every job fails. The price is one read for each resolved job after a restart.
- **Files' names include the directory's seal.** A restored cluster shares its predecessor's secret, so an index file from the other history would pass its checksums and hide keys.
- **A look-up that meets damage is declined at once.** Waiting would pass for a hung disk, and close the replica for one bad page.
- **A fetched snapshot has forgotten keys that the older state still takes for live,** so look-ups wait until the state has caught up with it. The old store was safe only because one thread did everything in order.
- **Full disks** refuse new work only when no majority has room. Refusing by a replica's own disk would leave its gateways refused while the others had room.

## What reading the crate found

- `Writer::receive` took pages to start wherever the archive then ended. A replica that also applies its log moves that end during a stream, so the copy would fail. It is now told the first page.
- A sender was meant to put off `saved`, which would also have stopped merging for the whole copy. A `Hold` stops only deletion.
- A merge could fill the disk, and stop the log. It now waits for room.
- An empty archive took 16 MiB for its table. That now starts small.
- **Still there:** files expire only from the front, so keys that finish under clocks that are far ahead hold back all later ones.

The simulator caught each of seven planted bugs by its eighth seed.
