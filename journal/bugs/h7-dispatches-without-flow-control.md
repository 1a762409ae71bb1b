# H7: dispatches had no flow control

## How it showed

A worker that was given 300 jobs of 1 MiB never started one. One that downloaded 80 over 100 Mbit/s lost them all. After a follower's death, a gateway whose workers ran 160 such jobs changed its home 21 times in 20 s.

## Cause

All of a worker's dispatches were sent at once, and again after each claim. They overflowed the gateway's buffer, stopped it reading the worker's heartbeats, and queued ahead of the link's acknowledgements.

## Fix

- Dispatches are read from the state a page at a time, as deliveries are (`crates/core/src/handler/line.rs`). A page now counts all that was sent since the gateway last asked for more, so work that trickles in is paged too.
- A dispatch can now end before it is sent. The worker then sees a gap and claims again, as it always had to. We first announced the session again instead, but the outside check rightly objected to a grant that nobody had asked for.
- A page for each of hundreds of workers would still delay the link. So a link is sent 512 KiB of work, and one item more, between two of its pings, and its participants take turns.
- A claim says through which number the worker has its dispatches, and those are not sent again.
- A gateway never stops reading a stream that has a participant.

## Test

The tests of pages, pings and resuming in `crates/core/src/handler/tests.rs`; `a_participants_stream_is_read_however_much_is_waiting_for_it` in `crates/gateway/src/streams.rs`; and `test_a_move_brings_only_the_payloads_that_the_worker_lacks` in the conformance suite.
Each was seen to fail with its part of the fix taken out. The three original cases hold: 300 jobs of 300 start, none of 80 is lost, and the gateway changes its home once with no write failing.
That last case was run seven times, and failed once, on a machine with a load near 80: no write failed and no job was lost, but there was one gap of 1.1 s about 7 s after the kill, and a second change of home. Its logs were not kept, and the cause is not known.

## Cost

A participant waits one round trip between its gateway and the replica after each 256 KiB. The effect on throughput was not measured. A new field in the protocol.

## Attack

The handler and the three SDKs' dockets were read for a dispatch that starts twice or never, and none was found. Each SDK's worker (Python's in both forms) was then given 150 at-most-once jobs of 300 KB, of which a third timed out within 50 ms,
while its stream was cut every 0.1 to 0.5 s. With 4 to 9 streams and 13 to 66 claims each, the other 100 all succeeded, and no job started twice.
The three original cases held in one run each. The gap of 1.1 s did not recur, so its cause is still unknown.
