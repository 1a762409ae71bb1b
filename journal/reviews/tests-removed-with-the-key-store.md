# The tests that went with the old key store

da196816 replaced the archive's importer and its test, and removed `steady_load`. A model that wrote none of them compared old and new by reading, at 190af065. It ran no Rust test.

## The importer

The old test was `imports_give_equal_bytes_whatever_had_expired_and_wherever_they_restarted`, in `crates/archive`.
The new one is `imports_give_equal_bytes_wherever_the_snapshot_was_and_whatever_had_been_swept`, in `crates/storage`.

| the old test asserted | now |
| --- | --- |
| equal bytes, whatever had been swept and however the records were batched | equal marks, which hold the digests, from three places of the snapshot |
| each live record is found whole, and none from before the horizon | the same, and also the order of the failed jobs |
| a batch that is repeated or out of order is refused | no longer applies, since the import sorts. No test stages one id twice |
| an id gives its key the right time | **no direct counterpart.** Writes and reads share `key_of`, so a wrong time can cancel out |
| each record is in the expiring archive or the kept one, and not in both | **none for an import.** The test asks the whole store. Ordinary appends share that code, and their bytes are pinned |
| a record that expires after `keep_after` is kept apart, where it holds back no deletion | **none: the behaviour is gone.** `docs/internals/storage.md#finished-keys` states the limit that results |
| the bytes are equal after a power cut and a restart that follow every batch | **none.** An import now starts again from nothing, and the new test never reopens its store |

The last matters most. `test_crashes_during_the_upgrade_are_harmless` and the upgrade incidents kill processes around an import, but drop no unsynced writes, and do not know whether they hit it.
The simulator's disks of format 4 hold no finished keys.

`crates/storage/src/keys/tests/power_cuts.rs` [has since been added](the-shelf-and-order-by-key.md). It covers the power cuts, and which archive each record is in.

The same commit changed the pinned digest of the mark in `the_bytes_of_format_1_never_change`. Those of the pages and the index stayed, and no release has that format.

## `steady_load`

It ran the whole key store for ten retention periods, with small and with large results, and reopened it in each. Of every 200 keys, one was untimed, one was a failed or lost job, and one finished three periods after its time.
The disk had to stay under twice that of the first period. Every live key had to be whole, sampled expired ones absent, and both lists of jobs complete.

`with_expiry_the_disk_stays_level_and_new_keys_need_no_filter` has a tighter bound, 15%, but for one bare archive, with uniform timed keys and no restart.
The simulator demands only that some file of keys expires in some seed, and notices one that goes early. So nothing bounded the disk:

- through `KeyStore`, where a snapshot's mark, its save and the tidying must work together, or across restarts;
- with keys that never expire among the others, or with large results;
- with keys that finish long after their time.

The outside check's `expired_keys_leave_the_disk` now covers the first two on running replicas, and [passes](../runs/promise-check-of-every-incident.md). It has 3,400 large keys, so it says little about index files.
Nothing covers the third, and `steady_load`'s run at over a gibibyte, which was ignored by default, has no successor among the tests.
