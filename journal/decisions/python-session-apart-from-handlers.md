# A Python worker's session shares nothing with its handlers

## The problem

In 0.3.0 only heartbeats were in the child process. Every start and ending went through the program's event loop, and a `Finish` was an ordinary client's call from there. Scripts on real processes showed four results:

- One coroutine that blocked for 6 s made four plain handlers, which had returned in 0.5 s, time out and run again.
- After a 45 s outage, a job that ended with `Finish` had failed, since the client's deadline was 40 s.
- A job that waited 2.5 s for the interpreter's lock was `lost` without having run.
- `sys.exit` in a subtask ended `asyncio.run`, which was taken for an orderly stop. After six deaths the job had not been charged once.

## The design

Each handler's own thread writes "began" before the call and the ending after it, straight to the child. The child keeps the timers and sends each `Finish`. So it knows which jobs have not begun, and can give them back when the worker is held or dies.

Giving one back must not race with its start. The worker writes "began" and only then looks at the clock: it goes ahead if the child's latest word is under 0.1 s old, and otherwise waits for an echo. The child takes a job back only when that time has passed and its socket is empty.

| option | why not |
| --- | --- |
| Report through the SDK's I/O thread | One more turn for the interpreter's lock, between a result and its report. It also carries the program's own calls |
| Start times in shared memory | No write, so no other thread can take the lock between the report and the call. But cells must be allotted and reused safely. Instead the worker corrects the time if a timeout comes early |
| Ask the child before every start | A round trip for each job, with the event loop blocked |
| Send `Finish` on the session's stream | Large transactions would delay heartbeats. It is used only if the second stream is refused |
| Withdraw only the coroutines' queues while the loop is held | A session's queues cannot change. That is also why a late handler is refused |

## A stop that nobody asked for

`run()` owns its loop, and resumes it after a task's `SystemExit`. Under `serve()` the loop is the program's. A task factory could catch the exit there, but would wrap every task of the program.
Instead a callback reads the exception that is being handled while `asyncio.run` cancels its tasks. After a crash the worker says goodbye with its jobs still running. To report them as failed would have charged the neighbours too, whom the cluster's rule for dead workers protects.

A program that itself cancels `serve()`, as a `TaskGroup` does when a sibling fails, cannot be told from one that is stopping. Its jobs are handed back for free.

## Cost

Empty handlers, one worker, three replicas of 0.3.0 on the same four cores of a busy machine, alternating three times. Jobs a second:

| handler, slots | 0.3.0's SDK | this one |
| --- | --- | --- |
| plain, 16 | 3,510; 3,583; 2,827 | 4,345; 3,573; 2,725 |
| coroutine, 16 | 3,499; 4,579; 2,124 | 4,767; 1,853; 1,701 |
| coroutine, 500 | 10,823; 8,753; 10,148 | 8,382; 8,431; 10,547 |
| coroutine with `Finish`, 100 | 3,020; 2,638; 2,432 | 4,948; 3,845; 2,749 |
| plain, 500, first version | 3,503; 3,526; 3,563 | 2,394; 3,125; 2,622 |
| plain, 500, a later run | 5,771; 5,738; 6,624 | 7,456; 9,205; 8,216 |

The first version made a write for each message, and woke every waiting thread at each echo. Threads now share writes, and each waits for its own echo. The two changes were not measured apart.

Tests: `sdk/conformance/test_python_isolation.py`.
