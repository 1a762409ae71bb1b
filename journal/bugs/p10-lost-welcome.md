# P10: a stream never got its `Welcome`

## How it showed

After pauses of the home of just over 100 ms, a few streams were still unavailable 10 s later, on a gateway that served.

## Cause

A greeting judged the home's silence afresh, but changes were announced only if a tick had seen them. A silence that began and ended between two ticks was told, and never taken back.

## Fix

The state is announced before a newcomer is greeted with it.

## Test

`a_stream_that_is_told_of_a_silence_between_two_ticks_is_welcomed_when_that_ends` failed before. In the original reproduction, every stream was welcomed after each of 120 pauses.

## Cost

None.

## Attack

It was read, and the original reproduction holds. Nothing was found.
