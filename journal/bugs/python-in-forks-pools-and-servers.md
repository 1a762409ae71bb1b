# The Python SDK failed in forks, pools and servers

Found by a model that tried faults known from similar libraries. The tests are in `sdk/conformance/test_python_setups.py`.

## After other use of gRPC

A program made a gRPC call of its own and forked. The child's first `enqueue` aborted it. Importing the SDK had [turned gRPC's fork handlers off](h23-forks-in-a-python-handler.md), and the SDK noticed only its own earlier use.

The first idea was just to leave them on. With grpcio 1.86.1 and no Gavel:

| the parent | the child | of the children |
| --- | --- | --- |
| has made a blocking call | calls, either way | 16 of 16 worked |
| keeps calling with asyncio | makes a blocking call | 8 of 8 worked |
| keeps calling with asyncio | calls with asyncio, as the SDK does | 7 of 8 hung, and 1 crashed |
| keeps calling with asyncio | only sleeps | 1 of 40 aborted |

So the handlers neither make a child's call safe, nor are harmless beside the SDK's own stream. gRPC does not say whether it has been started.
The SDK now imports it only to use it, and a forked child that has inherited the module calls through a process of its own. That is needless if the parent only imported it, and costs such a child about 1 ms a call (medians of 3.3, 3.1 and 4.6 ms against 2.0, 2.0 and 3.8, on a busy machine) and 0.25 s for the first.
The handlers are turned off only if a client's call is what starts gRPC. A worker's own process no longer needs gRPC, so a worker runs after any fork.

## Under `multiprocessing`

From Python 3.14 a pool imports the program again, reached the guide's unguarded `worker.run()`, and started a second worker while the job hung.
Raising there is Python's convention. But a pool that spawns replaces each child that fails, so the job would still hang. `run()` warns and returns instead, and the job succeeds. The cost is that lines after `run()` are run in each child, as those before it are.
The first version caught signals before it looked. Its test hung once on a busy machine, which reading put down to a child that swallowed the pool's SIGTERM in that moment. It now looks first.

## Under uWSGI and eventlet

`sys.executable` was `uwsgi`, so no child process could start, and the error was `no_quorum`. The SDK now looks in the environment's `bin`, and says `invalid` if there is no Python.
Only gevent's patching was looked for, so under eventlet a call hung past its deadline.
