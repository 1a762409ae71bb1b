# An attempt ends when its worker says so, or is given up

## The problem

Up to 0.3.0 the cluster alone timed and ended attempts. It knows neither when a handler began nor when it stopped, and six bugs came of that. The first four were shown on real processes with default settings:

| what happened | why |
| --- | --- |
| An at-most-once job with a timeout of 2 s was `lost` unrun, behind a Python call that kept the interpreter's lock for 2.5 s | the timeout ran from the log's entry |
| 28 of 40 jobs of 900 kB were `lost` on a link of 20 Mbit/s | likewise |
| A key's next job ran beside one that had timed out, on one healthy worker, and the older write won | the key was freed as the stop was sent |
| A worker was paused for 6 s, and came back with a result. The job was `lost` | the 4 s lease ended the session |
| [A result timed out](../bugs/a-gateways-failure-times-out-a-result.md) while a gateway restarted, or [on a slow disk](../bugs/an-exited-program-times-out-on-slow-disks.md) | the report raced the deadline |
| [An HTTP attempt ran on for a minute](../bugs/a-live-http-workers-timeout-waited.md) | the cluster waited to learn whom to blame |

Each earlier fix had added an excuse to the deadline. The options below were weighed on paper and against those cases. None was measured for speed: a job that succeeds writes what it did before, and meets a few more checks of empty tables.

## Who times

| option | why not, or why |
| --- | --- |
| The worker times, and the cluster's deadline comes one lease later | This was the plan. The thin link refutes it: the last job arrives after 15 s, and the timeout and the lease make 9 |
| The worker logs each start, with its next heartbeat | A command for every job that has a timeout and runs for over a heartbeat, and a second bound is still needed for a start that is never reported |
| No backstop | A worker whose heartbeats outlive its timer would keep a job for ever |
| **The worker times. The backstop comes a minute and a lease late, and asks before it judges** | Chosen. The answer may be `not_started`, so however slow the link, a job that never began is not charged while the worker can answer within 30 s. `start_within_ms` keeps the backstop from cutting a late start short |

The "lease later" survives in the worker: it reports `overran` if a handler has not stopped by then.

The deadline in the log is still the start plus the timeout. Only when it comes does the state look at who times the attempt. So starting a job is unchanged, and jobs that were dispatched just before a worker's declaration are covered.
The declaration takes a second claim, because 0.3.0 refuses a field that it does not know, and any refusal stops a worker. Attempts from before the raise were sent without their timeouts, so one token marks where the new rule begins.

## Holding the key

Keeping a cancelled job `running` until its handler stops would have needed no new record. But a cancellation's answer is the job's final state, so a stubborn handler would have turned it into `outcome_unknown`.
So the outcome is recorded at once, and a small record *lingers* with the key, the slot and the place under `max_running`. An overrun uses the same record. Its bound of 30 s is three times the 10 s after which `gavel worker` kills a program.

Only a job with a key has its own retry wait for that record. The commonest reason for a timeout is a handler that hangs, and its retry should not wait 30 s more when nothing asked for exclusion.

A handler that returns a value after it was asked to stop has timed out. Taking the value would turn `while not attempt.cancelled: ...` into a success.

## A result in hand

| option | why not, or why |
| --- | --- |
| A longer lease | Every dead worker's jobs would wait for it |
| The worker keeps its results across sessions, and reports them by token | New logic in three SDKs, nothing for workers that exist, and the new session is given the same job before the report arrives |
| **The session lapses, and is not ended** | Chosen. The worker's ordinary claim resumes it, and `SessionOpened` already says what stands. 0.3.0's SDKs gain this unchanged, and a handler that is still running carries on |

A job that may run again is released at the lease, as before, and its attempt is reinstated only if nobody has taken it. One that the loss would end for good stays open for 2 minutes.
That includes a last attempt, unless the job has lost a worker before: a job that kills its workers should not hold its key any longer.

A lapsed worker's stream is cut to make it claim again. A challenge would be gentler, but only workers that give their age keep their jobs through one.

Reinstating is due work, since a worker may have 10,000 attempts. Meanwhile their slots are kept, and no later dispatch is sent ahead of them, or one that the worker never received would be skipped for good.
A session can lapse and be resumed between two of the leader's looks at the leases. The leader would then have remembered it as expired, and never watched it again, so it now remembers which claim it expired.

## HTTP

The cluster still times these, from the latest answer to the take. A refused heartbeat is the request to stop, and `fail` is the report.

**A wrong guess, made twice.** To decide whether a silent attempt among several is to be charged, the first draft took any call under the worker's name as a sign of life. That [had been tried](../bugs/a-live-http-workers-timeout-waited.md), and charges a bystander when a worker restarts under its name.
Now only a call about the attempt counts, and the wait for one is a heartbeat's time, from 4 to 10 s. Without one the attempt ends uncharged. The cost is that a job which its worker drops in silence gets a few extra attempts, until it runs alone.

## How it is checked

The simulator's workers time their attempts, and take up to 6 s to stop. A third of them do not declare, as 0.3.0's do not. Its check of overlaps goes by when handlers run, and two planted bugs put the old rule back.
`attempts_end_soundly_in_any_order` mixes every way to end an attempt, across the raise, and restores a snapshot at each entry.
