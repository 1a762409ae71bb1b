# H24: a slow link passed for a long one

## How it showed

In the simulator, a follower whose packets became 20 ms late sent its own gateway's streams away at first. After 100 s it kept new ones. So it did at once if it was restarted.

## Cause

A follower is not found slow for its distance, which was its least round trip. That rose by 1 ms a second, since a route can get longer for good, and was forgotten at its restart.

## Fix

Its distance is now the least round trip that each peer has ever seen of it, which they keep when it restarts. Only the measure of queues, for congestion control, still ages.

## Test

`a_follower_whose_link_stays_slow_goes_on_sending_its_streams_away` and `a_shard_leaves_a_follower_whose_link_has_been_slow_since_it_restarted`, which both failed before. A link that the others have never seen quick is [still open](h24-what-the-journal-admitted.md).

## Cost

A follower whose route does get much longer, as when it is moved far away under the same name, sends its streams away until half of the others have been restarted.

## Attack

By reading only, and nothing was found. No echo from an earlier run can leave a false distance for good, since a heartbeat counts only if it names this run of its receiver.
The distance is also taken off the samples that judge a thin leader. One that is too short there makes the links look slower, and so keeps the leader.
