# Review of the Python worker

By a model that did not write it, on a busy machine, with the dev build. It read the code behind each promise, and aimed at that.

## What broke

Each has a test that failed first, in `test_python_relay.py`, `test_python_isolation.py` or `test_python_values.py`.

| | fix |
| --- | --- |
| An at-most-once job that had run was reported `not_started`. If the worker died between two of the relay's writes, asyncio closed the socket at the failed write, with "began" unread. Four tries with whole processes missed the moment, so the test plays the worker | The channel is read to its end before it counts as closed |
| The same from the other side: after a signal had cut a write short, "began" was dropped and the handler was still called | No handler is called after a failed write |
| That test then failed once on Python 3.14: the worker killed the relay before it had given the job back | It waits 2 s for the relay |
| A timeout cancelled a `Finish`. The worker corrects a start time from one thread, and reports from another, so the correction could come last, and replace the transaction with a timer. With a stall of 1.1 s put before the handler's call, 4 of 12 jobs were `lost`, and none of 12 after the fix | A correction that comes after a `Finish` is ignored |
| A job that stopped its worker was free for ever if it cancelled `serve()`, failed a task beside it in a `TaskGroup`, or called `sys.exit` in a callback | The future that `serve()` awaits looks at who cancels it. A handler's tasks and callbacks carry its context. So does a signal handler that interrupts one, which is told by the frame that it is given |
| So was a job that called `shutdown()` and then crashed, as in a program that takes one job for each process | Only a death after a signal is free |
| `Pool.imap`, an asyncio subprocess that still ran, and an iterator that ended because of `attempt.cancelled` were successes | Each is looked for |

`test_a_timeout_does_not_interrupt_a_finish` had failed once under load, with no log. The late correction would fail it so, given a stall of 1 s, but that is not proof: without a stall it passed 40 times of 40 on the old code.
A try with 16 clusters on two cores mostly ended in errors, and was cut off before it gave their causes.

For `serve()`, charging every cancellation was the simple option, but the guide has always said that one is free. Charging only what comes from a handler's context missed a `TaskGroup` whose failing task is the program's own.

## What held

- 4,500 at-most-once jobs with short timeouts, on workers that exited, were signalled and kept the interpreter's lock at random, through 34 deaths. None began twice, none succeeded unfinished, and none that had begun was left waiting.
  20 were `lost` without having run, when their worker died or was held between the report of their start and the call.
- The guide of 0.3.0, word for word. The tests of values, isolation, shutdown and set-ups, on Python 3.10 and 3.14.

## The tests that had been changed

| test | verdict |
| --- | --- |
| Hung handlers | Weaker: four threads for three slots would fit a fixed pool of twice the slots. The old workload is back as `test_any_number_of_abandoned_threads_leaves_one_for_the_next_job`, against a cluster that seems old and so frees slots at once |
| A worker after a fork | Stricter: it must now run a job, where it had to refuse |
| `import grpc` before `sys.path.clear()` | As strict. It is still the child that cannot start |
| 17 slots for 16 cancelled jobs | As strict. A cancelled job now holds its slot for a while |
| Python's warning about forks | Only that warning is hidden |

## Still wrong

Each has a marked case: hidden work, a coroutine's threads,
a program that cancels `serve()`, and a timeout just before the call.
The last did not show by itself in 24 rounds of 32 jobs that arrived together, so its case holds the lock at that very line.
[What became of them](../bugs/the-last-wrong-endings.md).
