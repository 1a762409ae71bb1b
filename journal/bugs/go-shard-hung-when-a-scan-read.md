# A Go shard hung when a scan's callback read a key

Found in 0.2.0 by a model testing the SDKs.

**How it showed.** With `server.Get` inside `server.Scan`, the shard answered nothing once its file had to grow.

**Cause.** The callback ran inside a read transaction. bbolt waits for those before it maps a larger file, and the inner read waited behind that.

**Fix.** A scan copies one [span](running-go-shard-served-damaged-data.md) at a time, and calls back outside any transaction. The report suggested just that, but alone it would have traded the hang for a wrong answer: a sum over accounts would see half of a transfer.
So each write hands the scans under way the values that it replaces ahead of them. Mapping a huge range at the start would also do, but fails under a limit on address space, and grows the file on Windows.

**Cost.** A stalled scan keeps one old value for each key that changes in its range.

**Tests.** `go_shard_hangs_when_a_scan_reads`, and `TestAScanSeesOneMomentWhileItsVisitorReadsAndWrites`.
