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
Among ten addresses, the other nine dark, the planner's `after_its_own_gateway_has_lost_power_and_is_the_one_that_serves` finds it in 2.1 s at most.

## Cost

One more dial in each round of such a search.

## Review

Somebody who wrote none of it read ae53227, and found no fault. The three planners apply the same condition, and a greeting at the stream's own address is judged as any other is.

**2.1 s is not the worst case,** since the address joins only the next round. The Python planner was run alone on a simulated clock, with 2, 3, 5, 7 and 10 addresses whose others were dark, refusing or recovering, 100 times each.
It dialled its own within 3.02 s of the last frame; that was with seven addresses, six of them recovering.

That commit also made two tests of the shared search ignore the real gateway's notices. **They are as strict as before:** no limit or assertion moved, and only what the proxy passes on changed.
Their old and new versions were each run once against broken copies of the Python SDK. Rust's and Go's were not broken in this way.

| the SDK | test | old | new |
| --- | --- | --- | --- |
| is unchanged | both, and the new one | pass | pass |
| ignores the spacing | `test_a_shared_search_is_slow_until_the_gateway_has_news` | fails | fails |
| ignores the news | the same | fails | fails |
| sends no `Moved` | `test_one_that_finds_a_gateway_in_a_shared_search_says_so`, in both roles | fails | fails |
| lacks this fix | `test_a_worker_comes_to_dial_the_gateway_whose_silent_stream_it_keeps` | | fails |
