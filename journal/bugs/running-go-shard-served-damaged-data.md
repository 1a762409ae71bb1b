# A running Go shard voted on damaged data

Found by a model checking [the fix for damage at the start](go-shard-serves-damaged-data.md).

**How it showed.** One bit of a sold seat's key flipped while the guide's shard ran, and the seat was sold again.

**Cause.** bbolt checks no data page, and our one sum over the whole file could be compared only by reading all of it.

**Options.**
- A checksum beside each value misses a damaged key, which is simply not found.
- Another engine, with checksums on its blocks, would change the stored format and forbid a rollback.
- Sums of ranges in a second bucket need no memory, but dirty more pages in each write, and must be rebuilt after an older SDK has had the file.
- A lock around each write would keep sums in memory in step with the file, but every read would then wait for a sync.

**Fix.** The start already reads everything, and now cuts the keys into *spans* of about 4 KiB, whose sums stay in memory. A read copies its whole span and compares the sum, which vouches for an absent key too. A write checks each span before it changes it, so it never gives damage a fresh sum.
A reader takes no lock across I/O. If its sum differs, it tries once more with writes held off, and only then calls it damage. The file's format is unchanged.

**Cost.** A key and 40 bytes of memory for each span. `BenchmarkDiskReadsAndWrites100Keys`, with no sync, took 1.6 ms before and 4.7 ms after, in one run each on a busy machine: about 30 µs more for each key that is read and written.

**Tests.** `running_go_shard_serves_damaged_data`, and `sdk/go/shard/disk_test.go`.
