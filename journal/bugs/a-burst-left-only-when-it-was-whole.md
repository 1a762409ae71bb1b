# The lab's burst left only when all of it had been made

## How it showed

In one fresh clone of 1ceb87d, `orphan_suffix_that_fills_the_default_window` found none of the 2,500 orphans that it wants. No promise was broken. That run's records were not kept.

Its command was then run 19 times with 1ceb87d's release build, three or four at once on four cores of a busy machine. Three runs left 0, 0 and 1 orphans.

| runs | orphans | the generator's lateness at p99, ms |
| --: | --- | --- |
| 3 | 0 to 1 | 967 to 1,220 |
| 16 | 2,694 to 3,102 | 77 to 579 |

## Cause

A load process has one thread, and its tasks run in order. The burst started 20,000 tasks at once. Each made a call and woke its connection's task, which then stood behind all the rest.
So nothing left until the last call had been made. The leader steps down a second after the split. When making the burst took that long, it arrived whole, and too late: in the three runs, the leader had logged only 12 to 20 operations.
That is why it was all or nothing, although the test needs only an eighth of the burst.

Two guesses were wrong. The firewall's rules were in force within 11 to 226 ms of being asked for, and the replica that was split off still led.

## Fix

The process gives its connections a turn after every 16 calls for each client. The server, the workload and the test are unchanged, and so is `retry-storm`, which has about one call for each client.

| option | |
| --- | --- |
| A longer failure timeout, a smaller burst or a lower floor | Each eases the test. |
| Make the calls before the split, and release them after it | It would shorten the race further. But part of the cost is inside the SDK, which cannot hold a call back. Not built. |
| **Send the burst as it is made** | Chosen. Real clients do. |

## Test

`a_connection_sends_the_first_calls_before_the_rest_are_made` fails without the fix: all 20,000 are made first.

Debug builds from before and after ran side by side on four cores. No run is left out.

| | before | after |
| --- | --- | --- |
| the default window, six clusters at once, load average about 300 on 32 cores | **8 of 12 failed,** with 0, 1, 2, 3, 3, 3, 237 and 248 | **1 of 12 failed,** with 2,340 |
| the whole burst, which wants 12,000; two at once, load average 75 to 115 | 19,692, **11,887,** 15,742 | 17,017, 20,005, 20,005 |

## What is left

It is still a race, which a starved machine can lose. In the one failure the window did fill, with 2,819 operations, but the burst was so late that the steady load, which is retried, had taken 479 of them.
The window held 2,744 to 3,099 operations in every run that we examined and that filled it, so the floor of 2,500 leaves room for most of a second of the steady load.

## The whole burst runs alone

`orphan_suffix_with_its_whole_burst` later made only 8,067 orphans, on a lane's share of a machine whose host was taking up to 58% of its time. No promise was broken.
A debug build of e6e396f9 made 3,110 on one core, and all 20,004 or 20,005 on two, four (twice) and 32 (twice). So the set-up needs about two real cores, and the test now has the machine to itself.
Its workload, timing and limits are unchanged. More cores give the cluster more orphans to cut, but also make its 5 s easier; the other three tests of this workload still share a lane.
