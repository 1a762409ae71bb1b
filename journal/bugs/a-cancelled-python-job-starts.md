# A Python worker started jobs that had been cancelled seconds before

## How it showed

While one handler kept the interpreter's lock, other jobs were dispatched and cancelled. Some ran once the lock was free.

## Cause

The session's process goes on taking jobs meanwhile, for up to a minute. The worker then read each start before the stop that lay behind it.

## Fix

A start that has waited over 0.1 s is echoed through the session's process first, which puts it behind any stop.

## Test

`test_a_job_that_is_cancelled_while_a_handler_keeps_the_lock_never_starts` in `sdk/conformance/test_python.py`, which fails without the fix.

## Cost

A round trip between the two processes, for a start that is late already.

## Attack

By reading, the echo is not timed again. If another handler takes the lock while it is on its way, a job that is cancelled meanwhile starts, and is told to stop at once. That was not run.
