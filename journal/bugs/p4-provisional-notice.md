# P4: a provisional notice hid a gateway's silence

## How it showed

A gateway was cut off from the replicas, told its streams that it was provisionally unavailable, and froze. All its workers lost their jobs, though another gateway served.

## Cause

Only the gateway could end the provisional state, and a stream that is unavailable did not count as silent. The SDK left it after 3 s.

## Fix

The notice lapses after 0.75 s by the SDK's own clock, and saying it again does not renew it. As a greeting it holds nothing up. What a gateway asks in `retry_after_ms` is capped too: see [P3](p3-slow-search.md).

## Test

`test_a_provisional_outage_puts_off_the_search_but_not_for_long` in `sdk/conformance/test_outages.py`, which failed for each SDK. It replaces a test that demanded no search at all. The planner's tests have the exact times.

## Cost

None: a live gateway says the same at that moment.

## Attack

The Rust and Python planners were read, and both original reproductions hold. Nothing was found.
