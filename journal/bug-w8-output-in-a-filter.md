# W8: `gavel worker` recorded success without the output

## How it showed

A script began with `exec > >(tee -a job.log)`. About half of its jobs succeeded with an empty result.

## Cause

The program's group was killed as soon as the program exited, so `tee` died with the output in hand.

## Fix

A job succeeds only once its standard output has ended. Waiting a fixed time and then killing would only have moved the bug to slower filters, and waiting for ever would hang on `sleep 600 &`.
So whatever holds the output open has a second. Then what cannot have any in hand, because it reads from no pipe, is killed. Filters have ten seconds more, and then the job fails for good, saying why.

## Test

`output_that_is_still_in_a_filter_when_the_program_exits_is_part_of_the_result` in `crates/cli/tests/e2e/workers.rs`. Without the fix, it succeeds with an empty result.

## Cost

A program that leaves a process holding its output is reported a second later. If that process also waits on another's pipe for ever, the job now fails.
