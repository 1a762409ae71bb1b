# Eager tasks hid a Python handler's end

Found by a model testing the clients.

**How it showed.** On a loop with `asyncio.eager_task_factory`, a coroutine handler that never suspended left its job running for ever, and the worker could not shut down.

**Cause.** Such a task runs within `create_task`, before the attempt is recorded as wanted. So its ending passed for that of a stopped attempt.

**Fix.** A task that begins before it is recorded yields once. Going round the loop's factory would also have gone round those that tracing libraries install. The SDK's other tasks run on loops of its own.

**Test.** `python_worker_with_eager_tasks_never_reports`.
