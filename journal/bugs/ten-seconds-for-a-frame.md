# A gateway gave a frame 10 s, however steadily it came

## How it showed

By reading, after [H13](h13-large-frames-on-thin-links.md). Under 0.85 Mbit/s, a payload of 1 MiB could never be submitted, whatever the SDK's patience.

## Cause

The bound on senders that trickle was on the whole frame, and took no account of progress.

## Fix

On a stream, the 10 s begin again with each 128 KiB. A sender that stalls, or trickles, is cut off as soon as before.

## Test

`test_a_gateway_waits_for_a_frame_that_takes_over_ten_seconds_to_arrive` in `sdk/conformance/test_search.py` failed before.

## Cost

A caller can make a frame of 4 MiB last for 320 s, at 13 KB a second. Its room is counted as before. An HTTP request's body still has 10 s in all.
