# An exited program times out on slow disks

Fixed in cluster version 7, by [the rule by which workers end their attempts](../decisions/who-ends-an-attempt.md). Found by a model attacking [the margin before a timeout](an-exited-program-was-timed-out.md). Release 0.2.0 times such a program out on any disk.

**How it showed.** `echo x | sleep 100 & echo whole` timed out with syncs of 0.3 s under a timeout of 3 s, and with 0.6 s under one of 5 s. With 0.15 s it succeeded. The first margin, of up to 1 s, covered the 0.3 s.

**Cause.** A `Dispatch` says what was left at the time of its log entry. The worker counts from its arrival, so the commit's delay comes out of the margin.

**Not tried.** Having the replica subtract the entry's age. A wider margin cuts more filters short.

**Test.** `exited_program_times_out_on_a_slow_disk`.
