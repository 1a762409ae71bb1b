# Busy replicas starved their shards

## The problem

After [the control loop](../decisions/one-control-loop.md), `surge-and-outage` still collapsed, and row G carried less than 0.3.0 did ([the runs](../runs/against-0-3-0-after-the-control-loop.md)).
The belief was that the busiest shard could not keep up, and the plan was to [park its calls in the gateway](../reviews/the-ordered-backlog.md#still-open-a-shard-that-is-behind).

## How it was found

A script read every server's metrics, and every process's processor time, each second or two. All runs here are on an idle machine with 32 cores, with `--release` builds, and so without LTO. None broke a promise.
Rates from the metrics count the jobs that transactions make, so `surge`'s 200,000 a second are 219,000 there.

| before, during the overload | `surge`, after the outage | G |
| --- | --- | --- |
| accepted a second | fell from 240,000 to 175,000 to 228,000 | fell from 367,000 to 215,000 |
| open transactions | up to 97,000 | level at 109,000 |
| the busiest shard's backlog | 26,000 at most | 15,000 |
| cores for all shards and workers | **fell** from 1.8 to about 1 | about 1, of 7 |
| from saved to decided, ms | 125 to 500 | 250 to 520 |
| the stage `check`, ms | from 0 to 8 | from 0 to 8 |

So shards had *less* to do while their backlogs grew, and `shard_backlog`, which is 50,000, was never reached. The level lines are the shares of `--backlog-mib`, at 4 KiB for each open transaction or more.

## The cause

Work was sent under two fixed windows: a page of 256 KiB for each shard, which is about 700 deliveries, and 512 KiB for each link. Each reopened only when word came back to the applier, which reads its mail between steps.
So a window was sent once in two steps. In an overload a step applies up to 512 KiB of entries, and two of those make more deliveries than either window holds. **A faster machine does not help, since the ratio is of bytes to bytes.**

It then fed itself. Open transactions filled their memory, the state refused more, and refusals turned screening on, which makes the applier see each submission twice.
An outage makes it worse, since streams gather on the two replicas that stayed, and each link has twice the shards.

## The fix

- **A participant** may have one page unread, and two more for each that it has read in the last 50 ms, up to 16. One that has stopped reading falls back to one.
- **A link** may have what it has lately read in 25 ms, if that is more than 512 KiB. So on a thin link nothing changes, and pings wait behind no more than before.
- **A step applies a quarter as much** while the last could not send all that was due. Entries then wait, and the throttle narrows the windows for calls. So admission follows the sending of work, and still never follows any one shard.
- **Both rates are measured by a clock that leaves out long steps.** With steps of 100 ms, as on a starved machine, a link would otherwise seem slow, and its window would never grow. This came last, and is in none of the runs below.

**Later:** both windows [needed a further bound](../reviews/growing-windows-of-work.md).

Gateways and SDKs are unchanged, so 0.3.0's gain too. A lone caller never fills a page, and pays for one comparison in each step.

The first three, against the commit before, in turn:

| | before | after |
| --- | --- | --- |
| `G@200000` for 6 s, one run each: carried | 308,000 | 358,500 |
| seconds until the backlog had gone | 10 | 6 |
| p50 / p99 until decided, s | 3.9 / 11.9 | 2.2 / 6.2 |
| tries refused | 2,873,000 | 402,000 |
| open transactions | 109,000 | 15,000 to 31,000 |
| `surge` for 40 s, two runs each: carried | 181,600; 178,300 | 195,500; 200,500 |
| p50, s | 3.8; 3.2 | 2.5; 1.3 |
| p99, s | 20.7; 24.0 | 15.9; 14.5 |
| tries refused, millions | 2.3; 4.8 | 1.2; 1.2 |

One whole `surge`, on another such machine, carried all 207,000 a second, at a p50 of 149 ms and a p99 of 7.3 s, with 284,000 refusals. Its queues were empty about 19 s after the outage.
The changes were not timed one by one. A test of the handler and the applier together, `work_leaves_as_fast_as_it_is_saved…`, fails if either window is fixed again, or if the clock is the true one. No test covers the shorter step.

A scenario for the simulator was tried and dropped: appliers that pay for each row, and 8 KB transactions for one shard. It took two minutes, and did not tell the builds apart in the one overloaded second that was compared. With the fix, offered 1,000, 1,400 and 2,100 a second, it served 750, 845 and 808, but open transactions rose from 290 to 838. Why was not found.

## What is left

**The applying thread is the limit:** 3.7 µs for each operation that is accepted, and 95% busy at 255,000 a second. The steady load takes 219,000 of those, so only the other 36,000 clear a backlog.
To be normal 6 s after a 2 s outage takes 292,000. Each hundredth of capacity is thus worth seven hundredths of the recovery.

Gateways' queues are uneven, too. The fullest reaches its bound of about 140,000 transactions while others are half empty, and a call that it refuses loses its place. That is why the worst waits are three times the backlog.

## Tried, and not kept

Commit e88cd281, on the branch `kept/overload-trials`, has these, and the scripts that traced the runs. The first three took turns of 3 s within one overload, in all eight combinations, which cancels most of the difference between runs. The first of the two runs met steal.

| | accepted a second, with it against without | why it was left |
| --- | --- | --- |
| 10 ms between the frames of a client whose calls wait over 200 ms | +9.6%; +1.4% | The clean run's gain is within the noise, and clients took the same processor time |
| prepares gather for 24 ms, and not 8 | +3.6%; -0.5% | No gain. The applier's cost is in the state, and not in its messages |
| **the throttle's target at 60 ms, and not 25** | **+6.9%; +4.1%** | A real gain: one replica's hiccup no longer idles the others. But it adds 30 ms to every bystander's wait in an overload or a flood, and a home that is 100 ms behind loses its gateways. It was not tried with standalone gateways. Try it there first |
| no bound on a gateway's queue but the callers' deadlines | p99 4.4 s against 4.7, and 5.9 against 7.3 | One run each, and the second has the first row's change too. Too little for the memory |

With the first three together, a whole `surge` had a p50 of 99 ms and a p99 of 4.7 s, and G carried 387,400.

**Parking calls for a shard that is behind** was not built. No shard was slow, and one that is already has an ordered queue in the state, of tens of thousands of parts. Nor was credit in the SDKs, which would keep a refused call's place, but adds no capacity.

## The lab's clients

Their 30 µs an operation are no sign of retries. They use 5.5 of their 6 cores at 125,000 a second with no refusal, and 5.8 at 230,000, and a profile showed no function above 9%.
The first guess was packets, but leaving 10 ms between frames changed nothing. The likely cause is the lab's pacer, which wakes each of 20 processes every 200 µs, because the workload's *base* rate is under 1,000 a second for each connection. That was read, and not shown.

## Floods

One run of `one-token-floods`, with the fix: nobody else was refused, 465,000 of the flood's jobs were saved each second, and the others' p99 went from 13.7 to 202 ms.
Twice is out of reach while a flood may fill the spare capacity, since a full cluster's p99 is over 40 ms even with no backlog. It must be held well below that, by every gateway, and only while another token is active anywhere in the group. That was not built.
