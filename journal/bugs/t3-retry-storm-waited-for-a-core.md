# T3: `retry_storm` failed when its clients waited for a core

## How it showed

Gaps of 103 to 475 ms, against a limit of 99, with no promise broken.

## Cause

The gap is timed at the clients, and the test ran beside up to seven other clusters. In [70 of 71 gaps](../reviews/review-of-catching-up.md) the load process was waiting for a processor.

## Fix

The test takes all the turns (`Lab::alone`). Its limit, workload and measurement are as they were. Whatever else runs on the machine can still fail it.

## Test

None of its own: the failure cannot be called up at will.

## Cost

The lab's tests take up to 90 s longer.

## Review

Somebody else read it. The limit, workload and seed are the same, so it is as strict. It no longer meets the chance load of other tests, which was never part of its scenario.
