# A snapshot that is meant to free room can stop every replica

Found by a model testing 0e9a7ed9, which brought it in: c84d6e52 does not have it.

**How it shows.** A replica whose disk is in its reserve takes a snapshot, even when idle. If schedules make that larger than the free room, the replica exits.
With 1,000 schedules of 8 kB and 6 MB free, all three exit within 7 s. The control has no schedules, and keeps running.

**The promise.** On full disks, open work, reads and cancellations go on (docs/operating/runbooks/README.md).

**The cause.** `is_due_for_room` (`crates/core/src/replica/snapshots.rs:77`) takes open jobs and transactions for the whole snapshot, and a failed save is fatal.

Test: `snapshot_for_room_stops_every_replica`.

**The fix.** A replica's own snapshot is compared with the free room once it is encoded, and skipped if it does not fit, whatever made it due. The reserve also goes by the size of the last one.
