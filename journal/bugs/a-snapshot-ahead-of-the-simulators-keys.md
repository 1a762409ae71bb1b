# A snapshot that was ahead of the simulator's keys

**Seen** in seed 720494, as "replica 1, at Index(107), must have every key", and earlier in 3000888350. If real, a finished key would run twice.

**Cause.** A backup was taken of replica 1, which then went back to a directory that it had left before that. Its snapshot was then swapped for the backup's, which was *newer* than the directory's keys.
The simulator's key store did not compare the two, and the real one does. 7fbcb5e gave the simulator that check.

**It is no redraw.** The seed was reported against 844a5c7, which has the check, and there it passes: the start at 2.04 s fails with "the key store is older than the snapshot", and the replica is rebuilt.
With that one line taken out, it fails exactly as reported.

**The real store.** It writes the entry by which it is complete in the same table as the keys, and refuses a later snapshot.
`no_mix_of_a_directorys_own_ages_starts_without_a_key_from_before_its_snapshot` tries 27 mixes of three ages of the snapshot, the keys and the rest of a real directory. Each is refused if the keys are older than the snapshot,
and otherwise has every key. It fails without the comparison. Another directory's files are refused by [the seal](../decisions/tying-files-to-the-log.md), and a restore needs an empty directory, so it gets a new one.

The simulator still swaps no file of the key store, which it has only as a map. `no_single_file_of_the_key_store_can_hide_a_key` does that to the real one, a file at a time.
