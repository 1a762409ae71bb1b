# An attack on the last wrong endings

Of [these fixes](../bugs/the-last-wrong-endings.md), by someone who did not write them. The machine was busy throughout.

## What broke

| | cause | now |
| --- | --- | --- |
| A finished Python job failed for good, 200 times of 200, if its result led to a queue of coroutines that another thread was emptying | whatever died while the result was judged was taken to have died with it, and the collection gave the other thread its turn | only what the judging thread lets go of counts. 0 of 200 |
| A hook without `@contextmanager`, or with the decorators the wrong way round, failed every job | nothing looked at a hook until a job came | `around` refuses it |
| Under Django, the guide's hook did nothing for a coroutine: after one lost connection every job failed | its queries run on `sync_to_async`'s thread | the guide says so. Tried with SQLite, for plain handlers too |
| The conformance suite hung at its end when run in the background | such a job ignores SIGQUIT, and PgBouncer inherited that | the rig restores the signal |

## A paused gateway that cost 1.6 s

`test_a_paused_gateway_costs_under_half_a_second` failed now and then with eight clusters on four cores, and a pause then cost 1.6 s. That is the figure of [rule 6 for pings](../../docs/reference/protocol/stream.md#pings):
two streams that fall silent within a second of opening earn a patience of 1.5 s, for 10 s, and the ping comes 0.125 s into a silence. A starved machine makes young streams look silent.

| young streams that the proxy silenced first | the five pauses cost |
| --- | --- |
| 0 | 0.33, 0.30, 0.37, 0.34 and 0.26 s |
| 2 | 1.59, 1.72, 1.52, 1.57 and 0.33 s |
| 3 | 1.92, 1.95, 1.81, 0.30 and 0.33 s |

Go's worker did the same with 0 and 3. No natural failure was caught to compare with, so the matching figure is the evidence. The test is unchanged: `scripts/test` runs it on two reserved cores, once nothing is compiling.

## What held

- **Permits,** by reading. The worker's store precedes its load, and a store leaves its buffer at any interrupt, so 10 ms is ample. A stale `use` could erase the mark of a cell's next attempt, but each path that frees a cell sends its stop before the next start.
- **The wrapped `submit`** cost nothing that showed outside a handler (14 to 16 µs a call, either way), and about 2 µs within one. `sync_to_async` and `async_to_sync` work through it. At worst a library's endless call, begun by a handler that then times out, holds that key for 30 s. That is worth a key's order.
- **The deep search** passes cycles, a chain 100,000 deep (0.4 s), a million objects (1 s), loggers and a `requests` response (0.25 ms). A result that leads to a shared `Snooze` costs a full collection each time, 0.2 s with a million objects. One that keeps a `PermanentFailure` which the handler caught fails, as documented.
- **`Siblings`,** by reading, can blame a job falsely, as when a task that was running at the first job fails and a deployment follows during the same job. That costs what one lost worker does.
  It was later reproduced, and [marked](../../docs/known-issues/python-charges-a-job-for-another-tasks-failure.md). Excusing a stop by a signal would be no fix, since a program may answer a failure by signalling itself.
- **`gavel worker`** timed hung programs out 0.05 to 0.12 s late. With its shard paused for 2 or 9 s, and a timeout of 1 s, each `--completes` job succeeded once, in its first attempt. With two of three replicas paused for 4 s, 18 of 18 at-most-once jobs succeeded, and hung programs were killed a lease later.
- **`--install`** is not in 0.3.0, so no older program has it.
- **Go's `Around`,** by reading: no path turns a failure into a success.
- **The invitation in the `Welcome`.** New Rust and Python workers, and 0.3.0's `gavel worker`, stayed up and worked while one replica went from 0.3.0 to the new binary, and then to version 7.

## The changed tests

| test | |
| --- | --- |
| `python_job_times_out_as_it_is_about_to_begin` | as strict. It fails with the old SDK |
| `test_a_corrected_start_does_not_interrupt_a_finish`, deleted | its message is gone. `test_a_timeout_does_not_interrupt_a_finish` holds the promise |
| the other two in `test_python_relay.py` | as strict: one has the mark come before the relay acts, and one after |
| `--install` in `postgres/loads.rs` | any exit passed. It must now be a success |
| those that call `until_declared` | they only begin later, and two demand more |
