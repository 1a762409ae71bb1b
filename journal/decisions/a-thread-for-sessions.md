# A thread for Rust workers' sessions

**Problem.** A Rust worker's connection, heartbeats and reports were tasks of the runtime that runs its handlers. Two handlers that blocked for 6 s on two threads both ended well, and both jobs were `lost`.

| option | why not |
| --- | --- |
| tell users to use `spawn_blocking` | the default loses work, and one synchronous driver is enough |
| a thread for each worker | the lab runs 2,000 workers in a process |
| a blocking thread for each handler, or for each poll | a thread for each running job, or a change of thread for each poll. Tokio's pool ends at 512 |
| every connection on the SDK's thread | the simplest, but each call of a mere client would change threads twice |
| a second connection for each worker | twice the streams, and a completing transaction would not share its worker's gateway |
| **one thread for the process, to which a connection moves when a worker starts on it** | chosen. None of the others was built or measured |

A socket stays with the runtime that opened it, so the move dials again, and leaves the old stream as it does when a CA is retired. A program with no worker has no such thread.
The lab's workers never block, and use `Worker::sharing_runtime`, which keeps everything on their one thread.
The session is still a task of its own there, which is not free. With 2,000 workers in one process and 4,000 jobs a second, in debug builds on a busy machine, workers took 23.5 and 24.5 µs an operation before, and 31.7 and 27.0 after. Release builds were not compared.

**Endings** go from the handler's task straight to the session. A `JoinSet` would have needed the program's runtime to be free.

**What a live session would have broken.** A worker whose runtime is blocked used to lose its lease, and so its jobs went elsewhere. Now it would collect a job for every slot, and begin none.
So it asks for no jobs while one has waited a second for a thread. A job's timeout counts from its first poll, and is checked after polling the handler, so a handler that only lacked a thread still returns its result.

**A handler that returns late has succeeded.** In Go, whatever a cancelled handler returns is discarded, since it may have returned early. A future is never told to stop, so one that has returned has done all its work.

**What is left.** Handlers still share the program's threads with each other. One that has begun, and needs several more polls, can time out behind neighbours that block.
A handler's function is called before its future has a thread, and that call counts as the job's beginning, since it is the program's code. Calling it inside the task would need it to be `Send + Sync + 'static`, which breaks programs.

**Work that outlives its future.** Dropping a handler does not stop `spawn_blocking`, or the program of `gavel worker`. `worker::hold()` delays the report that the attempt has stopped. Tying that to clones of `Attempt` was rejected: its fields are public, and programs store it.

**Go** preempts its goroutines, but gives them no priorities. With `GOMAXPROCS=1` and handlers that computed for 12 s, 32 and 128 kept the lease, and 512 [lost it](../../docs/known-issues/busy-go-worker-loses-its-lease.md).
Not tried: a child process for the session, as in Python, or starting no handler while the scheduler is late, which misses handlers that compute only later.

**Tests.** `crates/cli/tests/e2e/blocking_handlers.rs`.
