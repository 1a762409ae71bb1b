# H3: expired keys stayed on the disk once the store passed 256 MiB

## How it showed

After 799 MiB of keys had expired and been swept three times, 778 were still on the disk. Under a steady load with 230 MiB of live keys, the store grew in a straight line to 3 GiB. Every replica fills at the same time.

## Cause

A sweep only added tombstones. The engine moves a table down unmerged if it overlaps none below, which is always so for timed keys, so the tombstones stayed a level above the records that they hid.

## Fix

There are no tombstones any more. As in other stores of data that expires, a merge leaves expired records out, and a table that no merge will reach is dropped whole (`crates/tables/src/tree.rs`).

- A table is read once its last key is older than the horizon, and goes when half of its bytes have expired. What is still live is first copied to a new table: a key that finished long after it was made,
  a lost job, or a key with no time. So none of those holds on to its neighbours, and none is copied often. The index of failed jobs is treated alike.
- The engine drops by range, not by table. A compaction that ended between our reading and our dropping could put unread keys in that range. So the engine's own compactor is off, and one thread of ours does both.
  Just before dropping, with writers locked out, it checks that it has read every table in the range.
- Copying forward is safe because a record never changes. The one entry that does, the checkpoint's mark, is in no table that is swept.
- Scans read the engine's newest tables, and not one of its snapshots. A snapshot would keep every table that is replaced while a backup runs.

A look-up treats a record as gone once the horizon of a saved snapshot has passed it, as it did after a sweep. The state then refuses the key.

## Test

`crates/storage/src/keys/steady_load.rs` runs ten retention periods at a thousandth of the size, with small and with large records, with a restart in each period, and then looks for every live key.
`a_sweep_keeps_the_live_keys_of_a_table_and_of_those_within_it` covers the dropping by range.

Two runs were made once, above 1 GiB. The figures are the most that the store took in each retention period, in MiB.

| | | |
| --- | --- | --- |
| The store alone, with 132 million small records, 11 million to a period. It is the test that is ignored | 959, 1,038, 1,045, 1,065, 1,074, 1,091, 1,061, 1,059, 1,085, 1,101, 1,073, 1,068 | Every live key was found. One in 500 is kept for good |
| One real replica, with 12 GiB of results of 240 kB, 1,097 MiB to a period of 40 s. This includes merges in progress | 1,025, 1,599, 1,662, 1,659, 1,620, 1,692, 1,544, 1,653, 1,525, 1,740, 1,605 | No write was refused. The 2,944 newest keys were found, and 1,923 old ones got `key_expired` |

## Cost

A table that is less than half expired stays, so expired keys can take as much room as the long-lived ones among them. Up to 64 MiB at each level waits for its last key to expire.
Each record is decoded when it is merged, and each entry in the index of failed jobs has 8 bytes more. Merging and sweeping share a thread.

## Attack

The engine's dropping, merging, ingestion and manifests were read against `tree.rs`, as were the horizons that a transfer and a backup go by. No way to lose a live key was found. A lost job has no expiry, in its record or in the index.

Nothing tested a sweep beside readers, or a kill amid one: dropping a table *before* copying its live keys passed every test of the key store. `crates/storage/src/keys/races.rs` fails on that. It kills a process that is writing, sweeping,
looking up, scanning and listing at once, and checks every live key meanwhile and afterwards. A further 216 kills found nothing. The original reproduction holds.

`sweeping_spares_untimed_keys_and_those_that_finished_late` had come to pass with no sweep at all, since a look-up hides what has expired. It counts what is left on the disk now.
