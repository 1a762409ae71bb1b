# On a terminal, a bulk command began only after its count

Found by a model testing the SDKs.

## How it showed

With a backlog of 100,000, jobs that were submitted after `gavel job cancel --queue q` had drawn its progress were cancelled.

## Cause

The command made a dry run for the length of its bar, and the real call then took a new cut-off. The console already shared one, and the Go and Python SDKs do not count first.

## Fix

`Client::begin_change` fixes the cut-off, and the count and the change both use it.

## Cost

One more call for each command.

## Test

`on_a_terminal_the_command_leaves_a_job_that_is_saved_while_it_counts`, in `crates/cli/tests/e2e/bulk/copies.rs`. It passes at any speed, but shows the bug only if the count outlasts one submission.
