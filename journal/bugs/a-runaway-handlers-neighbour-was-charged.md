# A job was charged for a crash that a runaway handler had caused

Found by a tester, on real processes.

## How it showed

A handler ignored its timeout, and killed its process 8 s later. The worker's only other job failed for good.

## Cause

Company counted running attempts, and not the handlers that lingered.

## Fix

Company counts lingering handlers, on a stream and over HTTP. Over HTTP such a handler counts for its whole 30 s, even after it has given up its key. Otherwise its own lease would end just before its neighbour's, and leave that alone again.

## Test

`a_job_is_not_charged_for_a_crash_beside_a_handler_that_would_not_stop` in `crates/state/src/tests/takes/table.rs`, which also asserts that version 7's rules fail it.

## Cost

A job that kills its worker beside a lingering handler is not charged for that one loss.
