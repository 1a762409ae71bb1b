# Tying every file to the log

## The problem

The witness vouched for the log alone. With `generations` missing or old, a replica counted a directory that another had left, and an acknowledged job was lost with two disks of five at fault.
Reading the rest showed the same kind. Nothing tied a snapshot, a segment or the key store to its cluster. A restored cluster even has its predecessor's id, and may have its names.

## Three ties

**A version for the generations.** Each write names the version that was saved before it: the run, and a count within it. The file must be that version, or a later one of the log's last run, which is what a crash between the two leaves.
Otherwise the disk is unvouched, and is not trusted. It is not set aside, since its log is sound and may be the only one.

| option | |
| --- | --- |
| put the generations in every write | the map has no bound, and a segment's preamble has |
| a plain counter | the file of a copy that had run for longer would pass |
| the file's checksum in the log | a crash between the two would look like a swap |

**A seal.** The identity file holds 32 random bits, which seed the checksums of the snapshot, the generations and each preamble. A foreign file is then damage, and takes the path that rot takes. The key store has the seal in a file of its own.
Seeding with the cluster's and the replica's names would have missed the restored cluster. Format 4's files are not rewritten: the upgrade lists their checksums in the identity, in its one atomic write.

**The key store's tables.** The engine records each table's checksum, but checks only blocks, so another replica's table with the same number would open, and hide keys. Reading every table at each start grows with all the keys ever kept.
Tables never change, so only one whose file has changed since the list of tables did is read. That rests on the file system's change times, and goes away with the engine.

## Evidence

`tests/storage/copies.rs` swaps each file for another directory's, and each file of the key store for nothing, an older one and another's. Seeds delete, set back and swap single files.
The lost file alone is hard for a seed to turn into lost work, since the log now also remembers what each replica has stored: 45 s of seeds did not. The scenario stalls the moved replica's disk, so that only the file knows, and fails without the fix.

## What is left

An *older* format 4 file of generations that is put in place before the upgrade cannot be told; a missing one is. A witness is not sealed, on purpose: it must go on speaking against a directory that has been emptied.
