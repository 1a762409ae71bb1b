# A disk of unknown size was taken for full

**Found by** a model fixing storage, which tried ramfs because it refuses direct writes.

**How it showed.** The log worked, but every submission was refused for want of room.

**Cause.** ramfs reports no blocks at all. The log and the archive took that for "unknown", but the reserve took it for "none free".

**Fix.** The reserve does as they do. Such a disk has no reserve, so it can fill and stop its replica.

**Test.** `file_system_refuses_direct_writes` in `regressions/`.
