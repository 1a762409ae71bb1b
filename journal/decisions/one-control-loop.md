# One control loop for overload

## The problem

Release 0.3.0 turned a short shortage into a long one. On `surge-and-outage` it carried 139,000 operations a second of 200,000, at a p99 of 65 s, with 14 million refusals. Three things did that.

1. **The gateway refused a backlog that it could have cleared.** After 0.5 s it served the newest call first and refused whatever had waited 50 ms. Those calls backed off, and came back behind newer ones. A run that was short by 1.5 s of work had a p99 of 12 s.
2. **The throttle wound up.** Its sum grew by the whole delay at each heartbeat, and fell by 25 ms at most. So a hiccup of 300 ms closed the window to its floor, and it stayed there for 2 s.
3. **Each replica decided alone whether to heed a delay.** One that did lost its share to those that did not, so the delay stayed, and it went on narrowing.

## What it is now

There is one chain, and each link has one job.

| link | its signal | what it does |
| --- | --- | --- |
| the throttle, at the leader | how long the oldest entry at any home has waited for its applier | sets every window |
| the window | | leaves the excess at the gateways |
| the admission queue | the rate at which the window has been freeing, and the caller's deadline | serves in order, and refuses on arrival what would be late |
| pacing | the bytes that a token has had refused | reads a flood more slowly |

**The throttle's sum** now grows no faster than it can fall, so it reopens as fast as it closed. A large delay still narrows the window at once, by the proportional term, which has no memory. While no applier has a queue, the window doubles every two heartbeats.
It acts only while the median applier runs for 60% of the time, by its thread's processor clock. That one figure replaces two: a sampled busy share, and a guard against [starved appliers](../bugs/the-throttle-took-a-starved-applier-for-a-full-one.md).
The leader's result travels with its heartbeats, as a tagged field that 0.3.0 skips. Under a leader on 0.3.0, each replica uses its own.

**The queue** reads a call's deadline from the `wait_ms` that every SDK already sends, and only once there is a backlog, so a calm gateway parses nothing more. A call may wait three quarters of that, and 20 s at most. It is taken if its predicted wait is under half of that.
So 0.3.0's SDKs gain all of it, and the protocol is unchanged.

Deleted: newest-first, CoDel's target, the sampled busy share, the guard for starved appliers, and the scan of the whole queue for overdue calls. The tests that they were added for pass unchanged.

## Where the backlog waits

| option | |
| --- | --- |
| in the SDK, held by credit | Not built. It costs the cluster nothing, and a call never loses its place. But it needs a new field and four SDKs, and does nothing for programs on 0.3.0's. A line that is served in order and bounded only by deadlines also sends each call just as it expires, so it needs the same prediction as below |
| in the socket, by not reading the stream | Built only for floods. A gateway cannot tell how long an unread call has waited, so in an overload that lasts it would do every call after its caller had gone. Votes and pings share the stream, too |
| **in the gateway, in order** | Chosen. A call that waits costs about 450 bytes and no further processor time. The bound of 256 MiB was already there, and is 600,000 calls for each gateway |

**The price.** In an overload that lasts, every call that is served has waited up to 10 s, where it used to be 50 ms or a refusal. And a call that *is* refused still has no place: its retry comes behind newer calls. Credit in the SDKs is what would cure that, and would also save the cost of refusing first tries.

A long queue in order has a danger of its own: one batch job would make every caller with the same token wait 10 s, and calls over HTTP, which may wait only 0.5 s, would never be served. So streams take turns, and unary calls have lines of their own.

**Refusing by the oldest call's age** was the first idea, and was dropped on paper. At three times the capacity, by the time that the head has waited 10 s the queue holds 20 s of work, and half of that is refused late. A prediction refuses it on arrival.

## Floods

A token may have 64 MiB of calls refused in a second at each gateway. Beyond that its streams are read no faster. This bounds the processor time that a flood takes, and not the delay that it causes: what it is *allowed* still fills the window, and others' calls wait behind that in the replicas.

Holding a flooding token to a small part of the window would shorten that wait. It was not built, because a gateway cannot tell a flood from an honest overload. One gateway that is offered 300,000 calls a second and carries 100,000 would fall to a tenth of that as soon as a second token appeared, and its refusals would keep it there.

## What else it touched

- `doubt_survives_being_shed` relied on a call that is taken back from a replica going *behind* newer ones. It now goes ahead, so the test closes the next home's window instead.
- `congested_gateways_share_their_streams_with_an_empty_one` began to fail, with no call ever shed. Timing had shifted, and showed an older hole: the gateway that takes streams can become congested only once rebalancing has ended, and lose half of them, which left 257, 231 and 115, just short of the threshold to begin again.
  Keeping the lowest threshold for 3 s more cured that, and made streams move for too long in another test. For those 3 s the threshold is now half-way.

## Measured

In the simulator (`surges.rs`), with one gateway that carries 2,770 jobs a second, callers whose deadline is 3 s, and a load of 60% afterwards:

| | refused | the longest wait | and in the third second afterwards |
| --- | --: | --: | --: |
| 1.5 times the capacity for 1.5 s, before | 4,186 | 2,260 ms | 920 ms |
| the same, now | 0 | 750 ms | 90 ms, as when calm |
| syncs 2.5 times as slow for 1.5 s, now | 0 | 680 ms | 90 ms |

That is the queue's gain by itself, since appliers cost nothing there. Offered 1.05, 1.6 and 3.1 times its capacity, it served 5,464, 5,542 and 5,525 in 2 s, and no refusal took over 31 ms.
The old queue served as many at 1.6, because a refusal takes no processor time in the simulator. So that test guards the rule, and is no evidence of a gain.

The throttle by itself, with appliers that pay for each row: when one home fell behind, the old one left the five windows at 4 MiB, 4 MiB, 4 MiB, 4 MiB and 64 KiB. Now all five narrow together, and all were fully open 300 ms after that home had caught up from 490 ms behind.

**On real processes, the machine was far too busy for a figure:** its load average was over 100, and the cluster's capacity swung between 25,000 and 100,000 a second within a run. With 200,000 a second for 3 s, and 25,000 otherwise:

| servers, under the same lab and SDK | refusals | p50 / p99, s |
| --- | --: | --: |
| before | 637,000 | 2.1 / 11.3 |
| now | 478,000; 33,000 | 4.0 / 13.8; 3.2 / 7.8 |

In the worse run an embedded gateway was drained as slow, and the busiest shard was stuck. In the better, four fifths of the refusals were `shard_unavailable`, for a shard that had no core.
**That is a gap in the loop.** A window frees when a call is *saved*, so if shards are the limit, transactions pile up in the state until a shard owes 50,000, and are refused there. Narrowing the windows for that would let one slow shard hold up all the others' work.
The median rises, as it must when the newest call no longer goes first.

A shortened `surge-and-outage`, at 0.7 of its size, was run in the order now, before, now, before. The machine happened to be fairly quiet for the middle two. Waits are the worst second's p99.

| servers | the machine | in the surge | after the outage | refusals |
| --- | --- | --: | --: | --: |
| before | fairly quiet | 5.6 s | 10.6 s | 1,340,000 |
| now | fairly quiet | **0.56 s,** with no `overloaded` | 10.3 s | 591,000 |
| before | full | 36 s | 26 s | 3,050,000 |
| now | full | 32 s | 26 s | 3,340,000 |

Both runs on the full machine failed `work_finishes`, with a drain that had been cut to 20 s.
**So the surge is mended, and the outage's backlog is not.** Of the 591,000, about 515,000 were `shard_unavailable`, which began 2 s after service resumed. That is the gap above, and is the next thing to close: calls for a shard that is behind, but alive, should wait in order and not be refused.
Another 62,000 were `overloaded`, at one of the two gateways that every stream had moved to, in the first second after the outage. Its rate had decayed meanwhile, which is the likely cause. The rate is [now held](../reviews/the-ordered-backlog.md) while nothing is admitted; this run has not been repeated since.

Row G, `tenfold-failover` and `one-token-floods` have not been run.

**A lone caller and an idle cluster** pay 12 bytes or so in each heartbeat between replicas, and nothing on a call's path but two fields. That was read from the code, and not timed.

## Seeds

Any change to timing redraws the simulator's schedules, and two of the first run's failed.
In one, the referee forbade a job to go from waiting back to running, which a reinstated attempt does. The referee now allows that step, and only for such an attempt.
In the other, a worker lost its lease of 1 s after 633 ms of silence, just after its gateway had changed home three times in 130 ms. That was [an older bug](../reviews/the-ordered-backlog.md#the-lease), in which the leader ignored a replica that had just been removed.
