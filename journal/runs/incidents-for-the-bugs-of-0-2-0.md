# Incidents for the kinds of bug that 0.2.0 had

The outside check passed 0.2.0, in which reading then found many bugs. It lacked their requests and faults. Five incidents now have them.

Each ran with seed 1, through three standalone gateways, on optimised builds and a busy machine. Both builds were driven by e6e396f9's SDKs.

| incident | 0.2.0 | e6e396f9 |
| --- | --- | --- |
| `plain_bulk_calls_repeat_and_overlap` | 4 of 7 trials failed. Copies of one page ran jobs twice, in three turns of three | passed |
| `takes_close_behind_a_silent_link` | jobs that no worker saw were `lost` | passed |
| `leader_receives_no_large_packets` | saves waited 12.3 s | passed, with 0.44 s |
| `a_burst_fills_every_disk` | two replicas of three stopped | passed |
| `segments_begin_on_slow_disks` | saves waited 9.2 s | **10.0 s,** since that bug was still open |

## Wrong guesses

- The first burst failed on 0.2.0 and passed on e6e396f9, but for the wrong reason: no replica stopped, and the incident ran out of time waiting for a refusal about disks. The queue's share of the default shelf is less than the disk, so the shelf is now made larger than it.
- The first bulk incident sent the SDKs' agents an order that they do not have, and failed on both builds.

## Extra attempts

An attempt beyond `max_attempts` was excused whenever its worker may have been lost, although the documents excuse it only beside other jobs, or on a worker that has completed nothing.
For the check's own workers, which record their sessions, that is now asked. A dispatch that never arrived is also another job, so any open job with an attempt that nobody started still excuses it. Stock workers are still judged by the time alone.
