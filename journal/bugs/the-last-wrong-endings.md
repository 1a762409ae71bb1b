# The last wrong endings

Three reviews left nine faults: of [the Python worker](../reviews/the-python-worker.md), of [the other workers](../reviews/workers-that-end-their-own-attempts.md) and of [PostgreSQL's defaults](../reviews/postgres-defaults-and-the-outboxs-proof.md).
Each fix here has a test that failed first. The options were weighed on paper, unless a figure is given.

## `gavel worker` timed programs out in an outage's first moments

It cannot see that a program is completing its job, and spared programs only once it had noticed an outage, at a heartbeat. 3 of 24 at-most-once jobs were lost.

| option | |
| --- | --- |
| notice sooner | narrows the window only |
| `--completes` tells its worker, through a socket | misses a program that completes through an SDK or `curl` |
| **a round trip through the log before each timeout** | chosen. A claim is one already, so nothing new is sent, and one claim serves all the programs that are due |

A program is killed only when a claim that was sent after its deadline has been granted. If the stream or the leader has changed, that grant spares every program for a lease instead. It used to be a matter of chance whether a short outage was seen at all.
With two of three replicas paused or killed for 6 s, and timeouts 0.1 to 4 s away, the old worker lost 11 of 24 such jobs, and the new one none.
A timeout now comes one commit later. A program whose transaction waits for a shard, while the cluster works, is still timed out.

## A Python job timed out just before its handler was called

The worker sent "began" and then called the handler. The write gave up the interpreter's lock, so it invited the very delay that it could not survive.

| option | |
| --- | --- |
| write through `ctypes.PyDLL`, which keeps the lock | partial writes, and the echo, still give it up |
| a second message after the call has begun | nothing of the worker's runs then |
| **a mark in memory that the relay shares** | chosen |

The relay grants each attempt a permit there, and withdraws it to take the job back. That replaced "began", the echo, the 0.1 s of freshness and the correction of start times, and saves each job a system call.
Between the mark and the call nothing now gives up the lock. The interpreter can still take it away in those microseconds, as it can at the handler's first line, and no report can be one step with a call.
For that reason the old case had to go: it slept between the report and the call, which any design fails. The new one has a real thread wait for the lock, and failed 3 times of 3 on the old code.

Then 20,000 at-most-once jobs ran, on a busy machine, through 53 kills and stops of workers that also kept the lock at random. None began twice, and none succeeded unfinished.
But 101 were `lost` unrun. In a second run, 66 of 67 such jobs had timed out, all with the shortest timeout, of 5 ms. The old worker had 16. That led to the next bug.

## A new worker's first jobs are timed by the cluster

Jobs are dispatched at a worker's first claim, and it declares in its second. With syncs of 1.5 s, a job with a timeout of 0.5 s is lost every time. The last of these was chosen, and the others were not tried:

| option | cost |
| --- | --- |
| the first claim asks for no slots | exact, but a worker is then listed before it serves, in four SDKs, and many tests take the one for the other |
| the state times no attempt out in its session's first lease | a few lines. 0.3.0's workers' first timeouts come up to 4 s late |
| the `Welcome` carries the invitation | exact, and saves a claim. The gateway reads the cluster's version from its home's directory |

An invitation used to last as long as its session, and now lasts until the next `Welcome`. So a worker whose session has expired declares in its first claim too, and one that finds its cluster restored on 0.3.0 stops sending a field that would be refused.

## A Python handler's threads outlived its attempt

| option | |
| --- | --- |
| replace the event loop's default pool under `serve()` too | takes the program's own away, and misses other pools |
| wrap the loop's `run_in_executor` | misses `wrap_future(pool.submit(...))`, and plain handlers |
| look at what the task awaits as it is cancelled | private closures, and `gather` hides them |
| **wrap `submit` of the two standard pools** | chosen. Outside a handler it only reads a context variable |

A bare thread remains the handler's own to wait for, as a goroutine is.

## Undone work was hidden within objects

A deep search was feared because a library's objects lead to other jobs' work. But whose work it is can be tested: keep weak references to what the search finds, and let go of the result. Whatever dies with it was nobody else's.
Counting references was rejected, since cycles defeat it, and `self.pending = self.send()` is one.

**No fix exists for a library's lazy object.** An `Update` that was never executed and a `Response` that is complete are both just instances that cannot be encoded. Failing all such jobs would report finished work as failed, which was a bug before. That [stays open](../../docs/known-issues/lazy-object-passes-for-a-result.md).

## A job that made a program cancel `serve()` was never charged

| option | |
| --- | --- |
| charge every cancellation, or all from a job's fourth attempt on | deployments then fail long jobs that have one attempt |
| search the canceller's variables for a failed task | misses a main coroutine that just returns |
| watch every task | other jobs' subtasks fail all the time |
| **watch the tasks that exist before the first job, and look for an exception in hand at the cancellation** | chosen |

A failure counts only while a job that it overlapped still runs, and only as a lost worker does, so a first one is free. A program that catches its error, forgets it and then stops in good order has asked for that stop, and looks exactly like a deployment.

## Two that are right by design

**A filter that holds neither output.** The job's success follows [the shell's rule](../decisions/the-shells-rule.md). The kill does cut work short, but each way round it is worse: waiting for every descendant hangs on `ssh`'s control master, leaving them alive lets them overlap the key's next job,
failing the job breaks `helper >/dev/null 2>&1 &`, and telling the two apart is the guess that was deleted. It is now [a known issue](../../docs/known-issues/filter-that-holds-no-output-is-killed.md), with a marked case.

**A Rust handler that returns after its timeout succeeds.** A result in hand is taken, and success is never guessed. Both hold under one rule, which every SDK follows: a value stands unless a request to stop could have reached the handler. Go's context and Python's event always can, and a dropped future returns nothing.
Timing Rust's out would throw finished work away only to look like the others. Go cannot do as Rust does, since it cannot know who has read a closed channel.

## PostgreSQL

The adapter checked `--schema` before it looked for a load. It now looks first, and a missing schema also waits while another transaction holds a table that the catalog does not show yet. A mistyped one still exits.
`--install` was a person's word about one moment, in an option that lasts. Narrowing what it excuses would still have missed a load's first statements. It now installs and exits, so a service that has it never serves, which shows at once.
