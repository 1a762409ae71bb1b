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

## What that left

The promise check's `largest_payload_on_a_thin_link` (3 Mbit/s, with a queue of 40 packets) failed in one run, and passed when that was repeated. In the failure, a Go client had no answer in 12 s, and a Python worker lost its lease while it downloaded.
The causes are below.

## Attack

That incident was run nine times more, several at once on busy cores, and failed in six. Each time it was Python's worker that had no job in 12 s. Its traces show two causes, and reading showed a third.

- It lost its lease during a download. That is [a bug of its own](a-download-held-up-heartbeats.md), and is fixed.
- Beside the frame, a greeting takes 0.2 to 0.7 s, or over 1.6 s in some cases. So the patience took about 5 s to grow, and one late probe then began the frame again.
  The Go client's failure was not seen again. The cure is [below](#the-second-fix).
- The 96 s above were untrue of uploads: [the gateway allowed a frame 10 s](ten-seconds-for-a-frame.md). That is fixed.

After those two fixes, the incident was run four times on busy cores. No lease was lost. In three runs a worker still had no job in 12 s: Python's twice, and Go's once.

## The second fix

[Progress now counts as life](../../docs/reference/protocol/stream.md#large-frames), in a way that Python's gRPC can see. The gateway answers the parts of a slow upload as it would pings, and sends large frames in pieces of 8 KiB to a connection that has met silence.
The patience above remains, for a link that stalls for over 0.75 s.

`test_a_payload_gets_through_though_new_streams_are_slow_to_open` failed for each SDK before. The test that was expected to fail is now in `planner/tests/large_frames.rs`, with the same late greetings, and with the signs of progress that a gateway now sends.
`largest_payload_on_a_thin_link` passed on five seeds of five, through both kinds of gateway.

Its costs:

- Three new fields. A connection's first slow download is still begun twice.
- Once a connection has met silence, its frames of over 16 KiB are copied once more at each end. That was not measured. The gateway's copy counts against the connection's bound.
- A gateway that fails in the middle of a slow frame is noticed up to 0.6 s later. A caller's pings also slow to one a second meanwhile, as in any long wait.

## Attack on the second fix

- Reading found that [a long greeting was cut too](a-greeting-in-pieces.md). That is fixed.
- The conformance proxy asks for no pieces, so nothing tested their limit. `test_pieces_are_joined_up_to_a_limit_and_never_with_another_streams` now does, and each SDK passed it as it stood.

`a_stream_whose_frame_trickles_is_ended_and_one_that_is_between_frames_is_not` waited for a stream's trailers without reading its data, and there now is some. It reads that first. Its limit and its assertions are the same.

Somebody else checked that. With idle streams made to time out, it failed three runs of three, so it is as strict. Two gaps were closed all the same: an earlier acknowledgement could
pass for the answer that shows the idle stream to be open, and an error among the slow stream's data was ignored. The new form failed in those three runs too.

## Still open: patience can hold a caller

The last cost of the first fix breaks the 2 s and the 5 s. In the planner's tests, a caller knew two addresses. One greeted every stream and then answered nothing, and the other refused connections at first.

| the other serves after, s | the caller gets there so much later, s | longest wait with no error, s |
| --: | --: | --: |
| 1 | 1.4 | 1.6 |
| 2 | 0.4 | 1.6 |
| 3 | 5.5 | 6.1 |
| 10 | 22.6 | 24.1 |
| 40 | 88.8 | 96.1 |

Patience grows with each stream to the first, and while it lasts no other address is tried. The Go and Python SDKs follow the same rule, and were not run.

Capping patience at 1.75 s was built. It cures this, but `prompt_greetings_are_enough` then fails: a frame that shows no progress is begun again for ever, which is worse.
Not built: trying the other addresses meanwhile. On a thin link each of them greets too, so the caller would have to remember which it has left in vain, in all three SDKs.

`known_issue_a_gateway_that_only_greets_holds_a_caller_that_once_had_no_other` is expected to fail.
