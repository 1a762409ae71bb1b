# H4: no replica could be rebuilt while the leader stepped over expired keys

## How it showed

With 750 MiB of expired keys and reads of 4 ms, every fetch of a snapshot timed out after 10 s, and an empty replica never became ready.

## Cause

The sender showed that it was alive between records, but the engine passed over deleted keys inside one step of the scan. Loading and encoding a large snapshot was silent too.

## Fix

Expired keys are now [removed, not hidden](h3-expired-keys-stayed-on-disk.md). A scan gives the few that are left, and its caller skips them, so each step reads one record. The snapshot is sent as it is stored,
and reading it reports progress. A backup does the same while it skips keys.

A heartbeat from a thread of its own would have been simpler. But then a fetch from a replica whose disk has hung would never end.

## Test

`a_scan_steps_over_no_expired_record_unseen`, in the key store's tests. `a_sender_is_heard_while_it_reads_its_snapshot` and `a_backup_that_is_only_skipping_keys_is_not_silent`, in the server's.

## Cost

None that we know of.

## Attack

The original reproduction holds. The two progress reports got their tests, which failed with the reports taken out.
