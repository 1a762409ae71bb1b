# A Python worker failed or lost jobs that it should have handed back

**Found by** two models, testing the clients and the SDKs.

**When `asyncio.run` ended,** a running job failed with `CancelledError`, or was lost. `asyncio.run` cancels every task at once: the handler ended before the hand-back began, and the task that held the session ended too.

The session is now held by a future. `serve` awaits another, which is cancelled in the same instant as its task, so a handler's ending can tell that it was interrupted.
The report suggested treating the handler's own `CancelledError` as a hand-back. That would miss a handler that swallows it and returns, and would repeat for ever a job that raises it by itself.
A second cancellation, as when `main` cancels the task and returns, no longer cuts the hand-back short.

**While a handler kept the interpreter's lock, or blocked the event loop,** the worker ignored both SIGTERMs and its grace, and took more jobs. Signals were acted on only by that loop.

The interpreter's wakeup descriptor, which is written without the lock, now leads to the process that holds the session. That asks for no more jobs, hands the rest back 3 s after the grace, and kills the worker at a second signal.

**Cost.** A cancelled `serve` takes up to 4 s even if it is cancelled again. A worker that runs no Python dies of SIGKILL, and not of the signal that it was sent.

**Tests.** `sdk/conformance/test_python_shutdown.py`.
