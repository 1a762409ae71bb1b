# One worker could hold every place for takes

A model testing the API found that waiting takes shut others out, and this was left after the first fix. With 65,536 takes waiting on an idle queue, another worker's take was `overloaded`, although its own queue had a job.

## Cause

The places were counted only for the whole cluster.

## Fix

From cluster version 6, each pair of a name and a queue may have 8 takes even when those places are gone. There are at most 32,768 pairs, so the state holds at most 327,680 takes.

Ending the oldest wait for a newcomer would not do: its caller asks again at once, so the two would fill the log. Keeping part of the 65,536 back would have lowered what one honest worker may have.

## What is left

Beside such a worker, the others run 8 jobs each at most. A token whose name ends in `*` can still take every pair, since the state does not know tokens. Sharing by token would be a quota, which is a feature, so that stays [a known issue](../../docs/known-issues/one-token-crowds-out-others.md).

## Test

`a_worker_that_holds_every_place_for_takes_is_refused_and_each_other_still_has_some`.
