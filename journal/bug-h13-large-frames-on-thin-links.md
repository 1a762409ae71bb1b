# H13: a large payload on a thin link was sent again for ever

## How it showed

At 2 or 3 Mbit/s, no SDK could submit a job of 1 MB, and no worker ever started one. The link carried its beginning again and again.

## Cause

Only a whole frame answers a ping, and a ping waits behind a frame. So the stream looked silent after 250 ms, and the next began from the first byte, with no more patience.

## Fix

Counting bytes as life would be best, but Python's gRPC does not show them. So the timeout backs off, as TCP's does: each stream in a row that falls silent just after it opened gives the next four times as long, up to 96 s.
A stream that began well earns nothing, so an ordinary failure is noticed as soon as before.

The first version did only that, and three of the simulator's seeds missed the 5 s: replicas that crash in quick succession look like a thin link.
So patience now lasts over 1.75 s only while the same address greets new streams, and each greeting brings another ping, which a restarted machine answers with a reset.

## Test

`test_a_payload_that_takes_longer_than_any_timeout_gets_through` in `sdk/conformance/test_search.py`, which failed for each SDK. The planner's tests cover the growth, the lapse, and a gateway that greets nobody.

## Cost

- The first large payload is sent in part several times, over about 3 s, and again after each 10 s with none.
- After two new streams in a row have fallen silent, a further failure within 10 s is noticed up to 1.5 s later.
- A connection that loses its packets, to a gateway that greets new ones, is borne for as long as the patience has grown.
- A link that takes over 96 s for a frame, or about 1.5 s for a greeting beside it, still cannot carry it.

## What is left

The promise check's `largest_payload_on_a_thin_link` (3 Mbit/s, with a queue of 40 packets) failed in one run, and passed when that was repeated. In the failure, a Go client had no answer in 12 s, and a Python worker lost its lease while it downloaded.
The cause was not found. A guess: streams that were left still drain through the same full queue, which then drops probes and acknowledgements.
