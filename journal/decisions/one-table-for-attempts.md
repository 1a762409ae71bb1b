# One table decides what becomes of an attempt

## The problem

Two rounds of fixes changed how attempts end, and a new search still found 17 bugs there, three of them made by those fixes. A review found why. An attempt had no row of its own. Its stage was inferred from seven places, on three clocks, and streams and HTTP took different paths. The random walks checked that the state stayed consistent, and never what became of a job.

## The options

| option | verdict |
| --- | --- |
| patch each bug | tried twice before. Each patch added a flag that the next event overruled |
| store a row for every attempt | a tree's insert and removal at each start and report, on the applying thread. Not built |
| **a row only once something other than a report has happened** | chosen. Until then the job's own `Attempt` is the row, and its stage is Running or Sent |
| convert old attempts at the raise | that work grows with the state, in one entry. Old attempts finish by the old rules instead, chosen by their tokens |

The table is `step` in `crates/state/src/jobs/table.rs`: a pure function of a stage, an event and seven facts, with no wildcard stage. After each step, the row must agree with its job and its take, and must have a deadline unless a transaction holds it.

## Where it differs from the review's table

- **Stopping is two stages.** On a stream the cluster's deadline proves nothing, since the handler may have begun late. So *Overdue* waits, and only *Stopping* has told the worker. The stage then is the reason for the stop, and needs no field.
- **A stream's reports count as reported.** Its worker times the handler, and says when it timed out. Only a worker that polls has its `fail` turned into the timeout.
- **The end of a lease is always a loss,** even after the timeout. Otherwise a worker that dies at every job would be charging the jobs whose timeouts are shorter than its lease.
- **A take's lease can outlast its timeout by hours.** So a silent attempt may still hold its key, for that lease and 30 s at most.
- **A hand-back has no stage.** The SDKs report it only once the handler has stopped.
- **Recalled is new:** a cancellation behind a result that there was no room to hold back.
- **No job at all is placed while a worker is returning,** which takes one entry for each 4,096 attempts. To skip only its jobs would put a look-up in placement's inner loop.
- **Only completions are remembered for a worker that has not heard of them,** by count and not by time. Workers never say what they have heard.

A worker that has not declared that it ends its attempts still has its timeouts judged by `workers/timeouts.rs`, and comes to the table only with the ending.

## The invariants

`crates/state/src/tests/takes/stories.rs` tells 1,500 random stories, each on a stream and over HTTP, with and without an outage. Version 8 keeps all six of the review's invariants, and version 7 breaks five. The sixth is a restore's rule, which is the same at every version.

"Alike on a stream and over HTTP" has three exceptions, which the test names. In each, only a worker that times its own handler can know better: a failure that was in time but arrives late, a cancellation after the timeout, and a handler that is still running when it returns to a queue with no room.

The simulator's referee now counts reinstated attempts against a queue's limits. In 900 seeds none came back to a full queue, so that rule rests on the stories.

## Cost

Instructions in `State::apply`, by callgrind, for one second of the `tallowbrook` mix of `examples/apply`, raised to version 8. This is the dev profile, and no release build was measured. The mix has no completing transactions.

| | millions | |
| --- | --- | --- |
| before | 4,899.5 | |
| the table | 4,913.2 | +0.28% |
| and skipping two of version 7's maps while they are empty | 4,907.9 | +0.17% |

## Wrong guesses

- The first stories did not find two of version 7's faults. They excused a refused result once the job had failed, which was the fault itself, and had no timeout that was longer than the lease.
- A session first remembered as many completions as it had running attempts. A tester's script had three jobs completed while their worker was silent, when none counts as running.
- Any attempt that held a place first counted as company. A tester showed that a job which killed its HTTP worker was then its own company, and was never charged. Only a handler whose worker was in touch at its ending counts.
- A released attempt first kept its room on the disks even after another process had taken its worker's name.

## What is left

- On nearly full disks, a dead worker's released attempts keep their room for 2 minutes, and [may hold up every start](../../docs/known-issues/dead-workers-room-holds-up-jobs.md). That is new, and is kept because results stopped every replica without it. The fix to try is to let released jobs start at the limit, since each takes its own silent attempt's room.
- A session ends once it has no silent attempt. So if transactions complete all the jobs of a worker whose lease has ended, it stops their handlers when it returns.
- A retry that waits for its own earlier handler looks again when its timer fires. If it is on the shelf, and an outage has put the handler's deadline back, its page may ripen without that look. That is read, and not run.
