# H24: a slow link passed for a long one

## How it showed

In the simulator, a follower whose packets became 20 ms late sent its own gateway's streams away at first. After 100 s it kept new ones.

## Cause

A follower is not found slow for its distance, which was its least round trip. That rose by 1 ms a second, since a route can get longer for good.

## Fix

Its distance is now the least round trip since it started. Only the measure of queues, for congestion control, still ages.

## Test

`a_follower_whose_link_stays_slow_goes_on_sending_its_streams_away`, which failed before. A link that has been slow from the start is [still open](bug-h24-what-the-journal-admitted.md).

## Cost

A follower whose route does get much longer sends its streams away until it is restarted.
