# W15: a stream that was left went on sending, and ended the wrong calls

## How it showed

It was found by reading, in [the review of congestion control](../reviews/review-of-congestion-control.md). The tests below reproduce it.

- Rust sent what was queued on a stream after it had left that for its silence, and after the callers had had their answers elsewhere.
- In Rust, the end of one stream put in doubt the calls that were still finishing on an earlier one.
- Go took a call's answer from any stream that it was still reading. So a gateway that had been left could forge a refusal of a call that committed through another. Rust had been mended for this, with no test.

## Cause

Calls were told apart by id alone, and "every id up to this one" stood for a stream. Dropping the queue's sender let the writer drain it.

## Fix

A call belongs to the stream that it was sent on: a range of ids in Rust, and part of the key in Go. Python already kept calls in their stream. A Rust stream that is given up discards its queue.
What has reached the socket can still arrive, which is why such calls are `outcome_unknown`.

## Test

`sdk/conformance/test_leaving.py`, whose first test failed for Go and second for Rust. The two in `crates/sdk/src/connection/multiplexer.rs` fail when the range is made to start at zero, or its end is ignored.

## Cost

None.

## Attack

The three SDKs' handling of streams that were left was read, and the conformance suite was run. Nothing was found.
