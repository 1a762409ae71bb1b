# A shard's storage

**The problem.** Ten times the peak is 600,000 parts a second, so on one machine a part may cost about 10 µs. It cost 23 to 31. The `Disk` backend
was fjall used plainly, and a third of a shard's time went on its skiplists. Each part put in a prepared record, a tombstone for it, two versions of an
item and a share of the head. Nearly all were dead within milliseconds, and each step through the list missed the cache.

| option | |
| --- | --- |
| Tune fjall | Not run. No setting removes the skiplist, and a smaller one only flushes the dead records sooner. |
| Keep everything in memory, with a log and snapshots | The cheapest, but a shard's data must be able to outgrow memory. |
| Map the journal into memory | Saves a system call, but needs `unsafe`, and a full disk becomes a signal. Not run. |
| A journal and a hash map, checkpointed into fjall as whole tables | Chosen. The key store already uses fjall that way. |

Two 8 MiB journals take turns. The map of the generation before the current one stays in memory, so there is no separate cache. A deletion of a key that
nothing older holds just removes it from the map, and remembering the highest older key makes that test free for prepared records, whose keys count upwards.

One thread, calling the backend as a ledger would, on a machine busy with other work:

| | before | after |
| --- | --- | --- |
| writing 10 parts unsynced, p50 and p99 | 26 and 92 µs | 9 and 30 µs |
| a part, with its read, over 100,000 items | 15.6 µs | 8.8 µs, before filters were partitioned |
| a part, 4 million distinct keys | over 125 µs; given up after eight minutes | 6.4 µs, in 65 MiB; the longest write took 3 ms |
| writing 2 parts synced, p50 | 149 µs | 141 µs |

[client-cost.md](client-cost.md) has the figures for whole processes.

**Wrong guesses.**

- We expected syncing into space already written to be three times as quick, as a bare file had been (0.15 against 0.44 ms). At the median it made no
  difference, and other users of the disk hid the tail. The gain is in processor time.
- We took reads from the tables for granted. With 4 million keys the new store was as slow as the old: by default fjall keeps a large table's filter in
  one block, which does not fit its cache, and so read and checksummed it again for every key. Partitioning filters and indexes below the first level cured it.
  No workload of ours had enough keys on one shard to show this.

**Recovery.** Opening replays the journals into a new table and starts a fresh generation. Nothing is ever appended after a torn tail, and data whose sync
failed is never vouched for from the page cache. Frames carry a salt drawn for their generation, so leftovers cannot pass for new. In a synced journal, a
salt beyond a bad frame proves that the frame had been synced, so that is reported as damage. Damage that reaches the last frame and spares no later salt looks like a torn tail; the
cluster then finds the shard's position behind, and quarantines it, unless that batch only raised the fence.

The crash test tears journals sector by sector and undoes checkpoints, against a model. Of five bugs planted by hand it missed one, a recovery that left a
dropped journal able to come back, which now has a test of its own. Power cuts *inside* fjall's ingestion are covered only by real kills and by the lab.

**What an attack found.** Killing the process or failing the call at each of its file operations in turn, and damaging each file, left the journal's
logic standing, and showed that we had trusted fjall too far. Each of these now has a test.

- fjall records a checksum of its manifest and never checks it. One flipped bit reordered the tables and brought back old values. We check it.
- Without its own, empty, journal, fjall starts its sequence numbers afresh, and scans disagree with reads. We refuse to open.
- Ingestion carries on after a failed compaction, and a manifest with over 255 uncompacted tables cannot be read back. We stop on the first, and
  compact by force before the second.
- A kill during the first start left a folder that fjall would neither open nor finish. It is now made aside and renamed.
- A journal with a blank header passed for an unused one. Both now get a header before the tables exist.
