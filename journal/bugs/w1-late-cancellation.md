# W1: a cancellation that was answered `not_found` ended a later job

## How it showed

A gateway's home replica was paused with a cancellation in its socket. The caller was told `not_found`, and submitted the job. The replica woke, and the job became `cancelled`. All three SDKs did it.

## Cause

The first copy's outcome was unknown, and the SDK took the second copy's `not_found` to speak for both. That is true of a read only.
Passing on the doubt would not have been enough: a caller who then cancels again gets a clean `not_found`, with the first copy still on its way. That happened over HTTP too.

## Fix

No cancellation is sent until a read has found the job, unfinished. So `not_found` comes from a read, whose late copies are harmless. The SDKs do this, and so the command line; for HTTP and unary gRPC the gateway does.
If the job vanishes between the two steps, as in a restore, `not_found` after an unanswered try is reported as `outcome_unknown`.

The replica cannot do it for everybody: it would read on waking, and find the later job. For the same reason the gateway cannot, for an HTTP request that sat unread in *its* socket.
Those bytes are the same as an honest cancellation's, sent after the submission. But that caller has had no answer to that request, and so no wrong one. guarantees.md tells such callers to read first.

## Test

`sdk/conformance/test_cancellation.py`, for every SDK. For HTTP, `a_cancellation_that_a_paused_home_holds_does_not_end_a_later_job` in `crates/cli/tests/e2e/gateways.rs`.

## Cost

One more round trip through the log for each cancellation of an open job. Through an SDK, a token that may only read gets the read's answer, and not `forbidden`, for a job that is absent or finished.

## Attack

The Rust client was read, and both original reproductions hold. Nothing was found.
