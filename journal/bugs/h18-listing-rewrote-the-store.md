# H18: listing failed jobs in a loop rewrote the whole key store

## How it showed

One client kept listing failed jobs on a replica with 1 GiB of keys. The store doubled, and 2,191 writes were refused over 7 s.

## Cause

A listing wrote a table if any job had failed since the last. When 200 had gathered, the next writer compacted the whole store, and snapshots and look-ups waited behind it.

## Fix

A listing merges the buffers' part of the index from memory, and writes nothing. A writer that finds 200 new tables does one ordinary compaction. And a look-up no longer holds the buffers' lock while it reads the disk.

## Test

`a_listing_writes_nothing_and_misses_nothing_that_is_written_meanwhile` and `a_crowd_of_new_tables_is_merged_without_rewriting_the_old`, in the key store's tests.

## Cost

The buffers keep their part of the index sorted.

## Attack

The original reproduction holds, and `races.rs` lists failed and lost jobs while they are written, merged and swept. Nothing was found.
