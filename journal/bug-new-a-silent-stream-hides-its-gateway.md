# A silent stream hid the only gateway that served

Open.

## How it showed

In seed 1041002232 a shard's gateway loses power and returns, and the group then shrinks to that replica. The shard dials every other address for seconds, and six transactions miss the 5 s.

## Cause

A participant keeps a silent stream for 30 s, in case it was only too busy to read. It sends no further ping that could draw a reset, and its search leaves out that stream's address. Another gateway that only says `recovering` does not make it move.
Real TCP would send an unacknowledged ping again, ever more seldom, and the simulator now does too. That is late after a long power cut, and does not help if the ping was acknowledged just before the power went.

## Fix

None has been tried. The search could include that address once the stream is silent, in all three SDKs.

## Test

`known_issue_a_shard_does_not_dial_the_gateway_whose_silent_stream_it_keeps`, whose control only kills the process.
