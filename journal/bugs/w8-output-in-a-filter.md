# W8: `gavel worker` recorded success without the output

## How it showed

A script began with `exec > >(tee -a job.log)`. About half of its jobs succeeded with an empty result.

## Cause

The program's group was killed as soon as the program exited, so `tee` died with the output in hand.

## Fix

A job succeeds only once its standard output has ended. Waiting a fixed time and then killing would only have moved the bug to slower filters, and waiting for ever would hang on `sleep 600 &`.
So whatever holds the output open has a second. Then what cannot have any in hand, because it has no input but the payload or `/dev/null`, is killed. Filters have ten seconds more, and then the job fails for good, saying why.

## Test

`output_that_is_still_in_a_filter_when_the_program_exits_is_part_of_the_result` in `crates/cli/tests/e2e/workers.rs`. Without the fix, it succeeds with an empty result.

## Cost

A program that leaves a process holding its output is reported a second later. If that process also waits on another's pipe for ever, the job now fails.

## Attack

The original script holds. Two holes were found and fixed, each with a test in `workers.rs` that failed before:

- A slow filter that reads a socket, as under Node.js, or that has closed its input, was killed, and the job succeeded with an empty result. Now any unusual standard input makes a filter.
  So a process in the background that has one, and holds the output, fails the job where it used to be killed. Test: `a_filter_is_waited_for_though_it_reads_a_socket_or_has_closed_its_input`.
- A loop in the background that happened to be running a pipeline passed for a filter, and failed the job for good. The supervisor now looks again every 0.1 s.
  Test: `a_process_in_the_background_that_runs_a_pipeline_for_a_while_fails_no_job`.

The guide did not say that what other processes print after that second is dropped. It does now.

Those two fixes were read by somebody else, who found nothing.
