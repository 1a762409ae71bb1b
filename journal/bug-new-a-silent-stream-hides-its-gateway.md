# A silent stream hid the only gateway that served

## How it showed

In seed 1041002232 a shard's gateway loses power and returns, and the group then shrinks to that replica. The shard dials every other address for seconds, and six transactions miss the 5 s.

## Cause

A participant keeps a silent stream for 30 s, in case it was only too busy to read. It sends no further ping that could draw a reset, and its search leaves out that stream's address. Another gateway that only says `recovering` does not make it move.
Real TCP would send an unacknowledged ping again, ever more seldom, and the simulator now does too. That is late after a long power cut, and does not help if the ping was acknowledged just before the power went.

## Fix

In all three SDKs, a round includes that address once the stream has been silent for as long as a caller would bear, which is 1.9 s.
To include it from the first 250 ms would send more dials to a gateway that is merely late.

## Test

`a_shard_dials_the_gateway_whose_silent_stream_it_keeps`, which was expected to fail. `test_a_worker_comes_to_dial_the_gateway_whose_silent_stream_it_keeps` failed for each SDK before.
Among ten addresses, the planner's `after_its_own_gateway_has_lost_power_and_is_the_one_that_serves` finds it in 2.1 s at most.

## Cost

One more dial in each round of such a search.
