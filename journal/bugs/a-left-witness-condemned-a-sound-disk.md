# A witness that was left behind condemned a sound disk

**Found by** a tester of the operator's tools.

**How it showed.** A replica changed to a lasting witness, and later back. It took its disk for stale, and a group of one needed `--accept-data-loss`.

**Cause.** The log had been trimmed past the first witness's mark, and a mark that is not found meant that the disk is behind.

**Fix.** This directory's own mark from before the oldest segment is no testimony. The disk is then unvouched.

**Test.** `a_witness_whose_mark_has_been_trimmed_says_nothing_against_the_disk`.

**Cost.** None: an unvouched disk still needs an admission or a roll call.
