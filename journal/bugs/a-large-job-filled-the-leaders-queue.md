# A large job filled the leader's queue

**Found by** a model testing thin links. This follows [P14](p14-a-large-job-deposed-the-leader.md).

**How it showed.** With five replicas at 5 Mbit/s, every job of 1 MB cost an election. At 2 Mbit/s one had no answer in 45 s. At 100 Mbit/s there was now and then an election on a starved machine.

## Causes and fixes

| cause | fix |
| --- | --- |
| Four TCP connections filled the link's queue, which held 2.4 s. Heartbeats, the first parts of other copies, and TCP's acknowledgements to the followers all waited in it | A write of over 32 KiB is paced by delay (`pacer.rs`). Nothing changes on the wire |
| The leader stepped down after 2.5 s with no commit | Not while the entry is arriving at a majority. A follower's heartbeats already show that: it hears the leader, but has had no recent message whole. Followers still replace a leader whose link alone is thin |
| The leader stepped down when most followers were 80 ms late, which its own copies and their samples bring about | It gives them 1.1 s while an oversized entry is uncommitted, and for that long afterwards, as they do it |
| At 2 Mbit/s, the heartbeats that had queued behind the job took seconds more | All but the last are dropped |

Only timers and the sending of bytes have changed, and any message may be lost, so safety does not depend on this.

## Runs

| five replicas, a job of 1 MB | elections | until it was answered |
| --- | --- | --- |
| 5 Mbit/s, before | in 2 runs of 2 | 7.7 s |
| 5 Mbit/s, the first two fixes | none in 2 runs of two jobs | 7.6 to 7.9 s |
| 2 Mbit/s, the first two fixes | in 2 runs of 2 | 27 to 28 s |
| 2 Mbit/s, all | none in 4 runs | 18 s |
| the same, through a follower | none in 3 runs | 24 to 25 s |

At first the window grew by all that was acknowledged. The link's burst of 32 KB then let one copy put as much in the queue ahead of another's header. It now grows at a quarter of that speed until it has had to wait.
At first it also yielded for too long to a queue that was not its own: in a model, 1 MB took 4.3 s once the round trip had risen to 200 ms. It now takes a round trip that stands for 1 s as the route's.

**The starved machine.** Busy loops did not reproduce it. Stopping two or three replicas at random, for 25 ms on average with a long tail, did: 2 runs of 10 at 100 Mbit/s, both by the third cause. With the fixes, none of 20 had one.
With jobs of one byte, 6 such runs of 10 had an election, so a starved machine causes them with no large job too. That is the price of giving up a silent leader after 80 ms.

## What is left

Writes still wait while the copies travel. Jobs of 400 KB at 5 Mbit/s, and of 200 KB at 10, still got the leader replaced as slow, after they were saved. A heavy load makes messages as long, and then a leader with a thin link must go.
Followers could try their own links first, as they do for a longer message. That would delay every such replacement, and was not tried.

## Tests

`large_job_on_very_thin_links`, which was marked; the tests in `pacer.rs`; `a_leader_does_not_step_down_while_its_entry_is_arriving_at_a_majority` and the two after it; `of_the_heartbeats_that_waited_behind_an_oversized_message...`.

## Cost

A long write takes more system calls. A connection's first has a slow start of up to about ten round trips. Around an oversized entry, a leader that is cut off takes 1.1 s to step down.

## Undone

The pacer deposed leaders between regions, so it [was taken out](../reviews/the-third-fixes-after-0-2-0.md), and the bug is open.

## A second trial

The mended pacer (`journal/unmerged/pacer.patch`, then `pacer-mended.patch`) paces only links whose handshake took under 5 ms. It ran beside a build without it: debug builds, three replicas, a busy machine, and a route that delays packets.

| round trip, rate, losses | no pacer | the pacer |
| --- | --- | --- |
| 12 routes, of 0 to 150 ms, 20 Mbit/s or more, and up to 1%; jobs of 10 KB to 1 MB, one run each | 4 elections | 4 elections, and like times |
| 2 ms; eight callers with jobs of 200 KB, three runs | 232 to 269 a second | 231 to 268 |
| the same, with up to 5 ms of jitter each way | 213 to 234 | 209 to 227 |
| the same, with up to 30 ms | 95 to 99, and no election | 38 to 44, and an election in each run |

A pacer that goes by delay takes jitter for its own queue. So it stays out, and the bug is open for links of under 13 Mbit/s.

**The third fix is merged by itself,** since it is what a starved machine needs. With replicas stopped at random, at 100 Mbit/s, 2 runs of 8 had an election without it, each by the leader's stepping down, and none of 16 with it.
Its test is `a_leader_is_patient_with_its_followers_only_while_its_link_may_be_full_of_an_oversized_entry`.
