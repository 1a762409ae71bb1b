# A test read one replica's view after waiting for another's

## How it showed

`the_status_the_metrics_and_the_console_show_each_gateway_and_one_that_falls_silent` failed in two runs of seven. In the one that was read, under a second after the start, `cluster status` showed a gateway as `waiting`.

## Cause

From reading: the test waited until the leader knew the gateway's home, and then asked through the other gateway, whose replica learns that separately.

## Fix

It waits for the view that it reads, and then asserts the same. Somebody else [has reviewed it](../reviews/review-of-the-changed-checks.md).

## Test

The test itself.
