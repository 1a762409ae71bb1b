# A read error in the log stopped every start

**Found by** a model testing storage.

**How it showed.** With one bad sector in old log, under Btrfs, the replica exited with "Input/output error" at every start, and named no file.

**Cause.** The archive took `EIO` for lost bytes, but the log, the snapshot and the generations passed it on.

**Fix.** One function reads them all. After `EIO` it reads block by block, and garbles those that fail again, so the rules for a failed checksum apply unchanged. Zeros would have passed for the clean end of a segment.
Treating the whole file as lost would have been simpler, but would cost a rebuild for a sector past the last frame.

An error can be passing, as on a network disk. So a replica that the others cannot rebuild refuses to start, naming the file, where another would cut its log. That was [not enough](passing-read-errors-stop-a-group.md).

**Test.** `read_error_in_old_log_stops_every_start` in `regressions/`, which now also covers the snapshot and the newest log.
