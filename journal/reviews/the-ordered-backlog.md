# Review: the ordered backlog

A reader who had not written it attacked [the control loop](../decisions/one-control-loop.md), and traced the seed that its author had left.

## The lease

Seed 1000000973 of commit fe549eea ended the lease of a healthy worker. The first guess was that the new queue had held up a heartbeat, and the second that the referee counted a claim which the leader did not. Both were wrong.
A build that printed each heartbeat as the referee and the leader's watch heard it showed this:

| at | |
| --: | --- |
| 4.62 s | the watch hears the worker for the last time |
| 4.81 s | its gateway's links to two of the three replicas hang |
| 5.04 s | the gateway moves to the third, whose notice of removal has just run out. The worker claims there |
| 5.047 s | that replica's word of the worker reaches the leader, **which ignores whatever a removed replica sends** |
| 5.73 s | the lease ends, counted from 4.62 s |

A replica is not sent the entry that removes it, so it takes heartbeats until it is told. The rule is older than the queue, which only redrew the schedule.

| option | |
| --- | --- |
| let the referee ignore those heartbeats too | The worker did all that it was asked, and a serving replica took its heartbeat. So the system was wrong |
| a fresh lease for everybody at each removal | It does not cover a heartbeat that comes later, and it delays dead workers' jobs |
| always count them | A removed replica's stolen key could keep dead workers' leases going for ever |
| **count them for 2 s** | Chosen. A replica that hears from nobody stops serving after 1.2 s |

The scenario pauses a replica with a heartbeat in its socket, and removes it meanwhile. Without the fix the referee failed it in the seed's words.
A removed replica that wakes after more than 2 s is still ignored. If its worker has died meanwhile, the referee may one day blame the leader for that, wrongly.

The trace showed one more thing, which was left. The worker's next claim was granted at 5.69 s, and the lease still ended at 5.73 s, because even the leader gathers heartbeats for 100 ms. So a lease can be up to that much shorter than it says.

## What broke in the queue

Each has a test in `crates/gateway/src/relay/tests.rs`, which failed first.

- **A call with a short deadline, among patient ones on its stream, heard nothing until its turn.** Only the two ends of a stream's backlog were judged, and the first half second's calls are taken unjudged. Its caller got an unknown outcome in place of a refusal. The middle is now searched when some call's time is known to have run out.
- **A process with a backlog could not cancel a job.** A cancellation has no `wait_ms`, so it had 0.5 s, and stood behind 10 s of its own stream's submissions. Every try was refused. Letting it overtake would have cancelled a job ahead of its submission, so it now has the patience of the call ahead of it.
- **An outage wore down the rate by which its own backlog was judged.** After 5 s without a home, a gateway that carries 1,000 calls a second kept 5,424 of a burst, and now keeps 9,678, which is the 10 s that it is meant to. The calls that an outage refuses were also counted as if they had been served, and no longer are.

## What held

- **Refusals and doubt.** Every new way to shed a call goes through `Call::honest`, and a call that has been taken back from a replica is never refused on arrival.
- **The 2 s.** Refusing 200,000 queued calls takes 90 ms of processor time under the gateway's lock, and sorting them into lines 35 ms, at `opt-level` 1. Replicas refuse after 1.2 s.
- **`wait_ms`.** The time in the queue is taken off it, by 0.3.0's replicas too, so the state so far still arrives before the deadline.
- **Order.** A stream's submissions of one kind leave in order. Its reads and transactions can overtake its jobs, as they could before. No document promises more than the order of saving.
- **Paced streams** (read, and not run): one with a shard or worker is never paused, the others are sent frames, and an outage ends a pause.
- **A mixed cluster.** 0.3.0's lab and SDK drove three replicas and three gateways, of which two each had been moved to the new build. A 1 MiB window and slow disks made waits of up to 7 s. Each gateway was then stopped, a follower killed, and the majority paused for 4 s.
  The checker found no broken promise in 128,292 keys, with ordered jobs, cancellations and probes for the 2 s. That build did not yet have the fixes above.

A stream that moves leaves its place in the queue, and its calls are sent again. Those that it left count towards the rate as they are dropped, so for a while the gateway takes more than it can serve, and refuses that later.

## The tests that the author had changed

- `doubt_survives_being_shed` has the same assertions, and still catches its planted bug.
- The throttle's tests have the same limits, and a heartbeat's more delay.
- **The referee had become weaker than it needed to.** Once an attempt had been reinstated, it allowed "running" after "waiting" for ever, which would pass a stale read of an attempt that had since failed. It now allows that only if the job was not waiting in the log when the request was sent, or has been reinstated since.

## Still open: a shard that is behind

**Later:** the shard was not slow, but [starved](../bugs/busy-replicas-starved-their-shards.md).

A window frees when a call is *saved*. After an outage the gateways therefore pass their backlog on at the log's pace, which is quicker than the busiest shard's. Its parts pile up until it owes `shard_backlog`, and the state then refuses each further transaction that names it.
Those back off and come again behind newer calls, which is the very pattern that the ordered queue removed for the log. This was read from the code and the author's run, in which 515,000 of 591,000 refusals were of this kind. None of these designs has been built.

| design | |
| --- | --- |
| free the window when a transaction is decided | One slow shard would hold every caller's window, against the promise that it refuses only its own work |
| raise the shard's limit | The backlog would wait in every replica's memory, holding other shards' locks, and its vote timeouts would run |
| park calls in the replica's handler | It knows the shards. But parked calls would need a bound and a fair share of their own, which is a second admission queue |
| **park them in the gateway** | The likeliest. The replica's refusal would name the shard, and say that it is alive and how fast it is answering. The gateway puts the call back in a line for that shard, by its arrival and with its patience, and releases that line at the shard's rate. It needs no reading of requests, and a refusal is definite, so doubt is untouched |

The last costs each such call one trip to a replica, which screening keeps out of the log. A new call must not overtake the parked ones, so while a shard has a line, replicas would refuse first tries for it somewhat below the limit. A dead or quarantined shard is refused at once, as now.
