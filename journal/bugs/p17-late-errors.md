# P17: a call on a silent stream could wait over 2 s for its error

## How it showed

It was calculated. The test below shows 3 s.

## Cause

The 2 s were counted from the ping, less only the delay that the gateway had asked for. But a ping is also put off by up to 1 s in a long wait, and on a stream that is unavailable.
In Go and Python a ping also waited behind a congested gateway's spacing, for up to 1 s.

## Fix

A stream with a call in flight is closed 1.9 s after its last frame, or after the wait began, whatever put the ping off. Pings pass the spacing in all three SDKs.
A caller with no connection was already refused by the SDK's own timer, when its time for retries ran out, and at once if it has none. guarantees.md now says so.

The SDK cannot know that a call is late while frames come, since calls may wait for long. So if a gateway answers pings for a while and then freezes, the 2 s count from its last frame.

## Test

`test_a_call_in_flight_is_given_up_in_time_though_pings_have_slowed` in `sdk/conformance/test_search.py` failed for each SDK, and `test_a_ping_does_not_wait_for_the_spacing` in `test_congestion.py` for Go and Python.

## Cost

A ping that was put off for 1 s has 0.9 s for its answer, where it had 1 or 2 s.

## Attack

The Rust and Python planners were read, and their tests were run. Nothing was found.
