# A gateway that only greeted held a caller

Found by a model attacking [the fix for thin links](h13-large-frames-on-thin-links.md), and shown on real processes by a model testing consensus.

**How it showed.** The path to one gateway lost full-size packets while the other was being restarted. A Python client's job was saved up to 16.1 s after the other served again, and it had no error meanwhile.

**Cause.** Patience for a large frame did two things at once: it kept the stream, and it put off the search. Only the first is needed.

**Fix.** In all three SDKs a stream is now silent after 1.75 s, whatever the patience. The rest of the patience only keeps it open, and keeps the SDK from moving to the same gateway, or to one at which a frame has shown progress and then stalled.
So a frame is begun again at most once for each gateway. A gateway that showed no progress is not remembered, since its path may be mended at any time.
A greeting of `Unavailable` is no longer a sign of life, so with no majority the error comes in 2 s.

| considered | why not |
| --- | --- |
| patience only for a stream that has shown progress | it ends `prompt_greetings_are_enough` |
| remembering every gateway that was left in vain | if all paths lose large packets and one is mended, the caller is held as before |
| padding the probes' greetings | it finds only paths that lose large packets, and adds to a thin link's load |

**Tests.** `test_a_gateway_that_only_greets_is_left_for_one_that_begins_to_serve` failed for every SDK, as a client and as a worker. The planner has the same, with the other gateway returning at 196 moments,
`a_gateway_that_only_greets_puts_off_no_error_once_it_cannot_serve`, and `a_frame_that_stalls_for_long_does_not_go_round_the_gateways_for_ever`, which guards what worked before.

**Cost.** A stalled stream's search adds dials to a thin link. A frame that takes over 1.75 s and shows no progress at all now gets through only if there is one gateway, or with a longer keepalive timeout.
That takes a gateway of 0.1.0, or a proxy that buffers whole messages.

**Left.** With one gateway, a stream whose path has been mended waits for TCP's next retransmission.
