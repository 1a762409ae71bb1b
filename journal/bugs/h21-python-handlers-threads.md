# H21: the Python worker took jobs and never ran them

## How it showed

After twice as many hung handlers as slots, new jobs stayed `running` for ever. And a worker on a thread failed every job once the main thread had ended.

## Cause

Handlers ran in a `ThreadPoolExecutor`, which has a fixed size, and refuses work from the moment that the main thread ends.

## Fix

The worker has its own pool of daemon threads, which grows whenever none is idle. Threads are reused, so thread-local connections still last. It warns as hung handlers pile up. Go and Rust have no such pool.

## Test

`test_hung_handlers_keep_no_job_from_running_and_no_process_from_exiting` and `test_a_worker_on_a_thread_outlasts_the_main_thread` in `sdk/conformance/test_python.py`. Both fail without the fix.

## Cost

Each hung handler keeps a thread. A process no longer waits for cancelled handlers when it exits, beyond 2 s. A thread that a handler starts is a daemon unless it says otherwise.

## Attack

Both original scripts hold. The pool was read for a task that no thread takes; nothing was found. For what a fork does to it, see [the forks](h23-forks-in-a-python-handler.md).
