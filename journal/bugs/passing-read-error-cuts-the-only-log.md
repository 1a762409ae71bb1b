# A read error that passes can cut the only copy of the log

**Found by** a model testing the fixes to disks and tokens.

**How it shows.** A group of one started while a sector failed two reads. It cut most of 300 saved jobs from its log, and was stale at every later start.

**Promise.** Saved work survives, and the only copy of a log is not cut for a read error.

**Cause.** `check_readable` (`crates/storage/src/directory.rs:317`) reads the file a second time, and does not ask whether the replay's own read failed. `keep` saves the garbled bytes, so the sector's real ones are destroyed. It came with 062a55ac.

**Fix.** A read now fails on a bad sector, unless its folder was opened to garble and note them. Only the replay does that, and its own notes decide. It goes on only if they hid nothing that is needed: old log, or bytes past all that was acknowledged. The witness's mark counts as needed, even in old log, since a disk that misses it is stale.

So a read error in `identity` is now reported as one, where it told the operator to empty the directory. Nor can garbled checksums of format 4's files be written into a seal.

**Control.** A sector that fails for the whole start loses nothing. A build from before 062a55ac passes the case.

**Test.** `passing_read_error_cuts_the_only_log` in `regressions/`.
