# P13: a busy, healthy worker lost its lease

## How it showed

- `gavel worker`, with 300 slots on two cores and a full queue, lost all of 600 at-most-once jobs.
- A Python worker lost its jobs when its handlers kept the interpreter's lock: one for a lease, or eight for 0.3 s at a time.
- A Go worker lost them with 100 computing handlers on two cores.

## Cause

- `gavel worker` started processes on the thread that sends its heartbeats, and each start waits until the child has had a core.
- In Python a heartbeat needs the lock several times, and waited behind the handlers each time. No thread can avoid that.
- In Go the connection's goroutines queued behind the handlers. A ping took over 2 s, and the SDK closed a stream that worked.

## Fix

In all three SDKs a participant keeps a silent stream for 30 s, and goes on sending on it, unless another is greeted first.

`gavel worker` starts processes on a thread of their own.

A Python worker's session is held by a child process, which passes jobs and results over a socket. That process must not keep a lease for a worker that is gone:
it exits when the worker dies, stands still while the worker is stopped, and stands still once the worker has run no Python for a minute.
Without the last rule, a worker that is deadlocked with the lock held would keep its jobs, and take more, for ever. From outside, that cannot be told from one long call.
Where no process can be started, the same code runs on the SDK's thread, with a warning.

## Test

`busy_gavel_worker_loses_its_lease` and `busy_python_worker_loses_its_lease` in `regressions/cases`, which both fail without the fix.
`sdk/conformance/test_python.py` has a handler that keeps the lock, one that never gives it back, the death of each process, and a worker that can start none.
For the silent stream, `test_with_nowhere_to_go_a_worker_goes_on_sending_heartbeats_on_a_silent_stream` in `test_connection.py`.

## Cost

A Python worker takes 80 MB where it took 43. With 64 slots, 20,000 empty jobs took 3.2 and 3.3 s, against 2.5 and 2.7 s, on three cores shared with the cluster.
The jobs of a worker that hangs with the lock held move after a minute and a lease, where they moved after a lease.

## Attack

`busy_gavel_worker_loses_its_lease` had been cut to watch for 20 s, a third of its backlog. It watches for 60 s again, and passes.

A Python worker and its child were each stopped for 0.5 s and for 7 s, among 600 at-most-once jobs, some of which kept the lock. None ran twice. The child of a stopped worker that was then killed was gone within 0.5 s.
The child process had brought two bugs: [the program's own types](a-python-workers-own-types.md) and [cancelled jobs that start](a-cancelled-python-job-starts.md).

**Still open:** one call that keeps the lock for over a minute. Any limit has such a case, and without one a hung worker's jobs would never move. Use of the processor does not tell them apart, since a call can spin for ever or sleep for a while.
Test: `very_long_python_call_loses_the_lease`.

**A second look.** It is a proof: a call that holds the lock for 75 s, and one that holds it for ever, are the same for 75 s. The job is then retried or `lost`, as its promise allows for a silent worker, so none runs twice that may not. No fix is left to try.

**Closed.** That proof assumed that a hung worker's jobs must move, which no other hung handler's do. The worker now [keeps its lease and claims no slots](../decisions/how-workers-end-attempts.md#a-long-python-call).
