# A forked child that left its Python handler went on as the worker

## How it showed

A handler forked, and the child called `sys.exit(3)`. It never exited, so the handler waited for ever.

## Cause

The worker caught the exception in the child, and went back to its copy of the queue of tasks. By reading, a job that was in that queue at the fork would have run in both processes.

## Fix

A child that leaves its handler exits, with the code that Python would give.

## Test

`test_a_forked_child_that_leaves_its_handler_exits` in `sdk/conformance/test_python.py`, which fails without the fix.

## Cost

Such a child runs no `atexit` functions.
