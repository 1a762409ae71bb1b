# What a Python handler's value means

## The problem

In 0.3.0 a handler that returned had succeeded, and a value that could not be encoded was dropped. So `return charge()` without `await`, `return Finish(...),` with a comma, and `return Snooze(60)` each recorded a success with nothing done, and logged nothing.
An earlier fix had covered one case of the kind, [a handler with `yield`](../bugs/a-generator-handler-succeeded-without-running.md). And `PermanentFailure` within a `TaskGroup` was retried, since only the outer exception was looked at.

## Options

| option | why not |
| --- | --- |
| Fail every value that cannot be encoded | It is the simplest, and misses nothing but `Part` and `JobSpec`. But `lambda attempt: requests.post(...)` and `return cursor.execute(...)` have done their work, the guide allowed them, and each would become a dead letter that invites a second run |
| Check the value itself, and not what it holds | It misses the stray comma, `[send(it) for it in users]` and `gather(return_exceptions=True)` |
| Follow every reference from the value | A response leads to its connection, its event loop, and other jobs' coroutines |
| **Look through containers and dataclasses for any sign, and one level into other objects for certain signs** | Chosen. A library's object may keep a callback, a future or an old error, so those count only where the handler put them |

These were weighed by reading, not measured.

## The harder cases

- **A lazy iterator** is work in `map(send, users)` and data in `Path.glob`, and nothing tells them apart. Failing both had been tried and undone before. Running it is right for both, as awaiting is. Only generators, `map` and their like are run: a closed file and a cursor are iterators too, and would raise. A million items is taken for endless.
- **An awaitable that gives itself,** as some ORMs' rows do, would be awaited for ever. It is awaited once.
- **A snooze beside an error** in one group could go either way. A snooze is free and restarts even an at-most-once job, so the error wins.
- **An exception within a result** fails the job for good, and is not retried: most of the work was probably done.

## What it still cannot see

Work that the handler starts and does not return, such as a task that it never awaits, and work held two objects deep.

Tests: `sdk/conformance/test_python_values.py`.
