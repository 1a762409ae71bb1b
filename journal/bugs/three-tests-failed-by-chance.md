# Three tests failed by chance

`retry_storm`, `orphan_suffix_with_its_whole_burst` and `large_job_deposes_the_leader` had each failed on a busy machine, with no fault in the product.

## Cause

All three need to be given a core within tens of milliseconds, and nothing made other programs give way.
The lab's two only kept other *tests* away. The regression did set its priority to -15, but with `sched_autogroup_enabled`, Linux first shares a core equally among sessions, and a priority counts only within one. A compiler in another terminal, or in another CI job, took as much as the whole cluster.

| test, with debug builds | at the session's usual priority | with the session at -15 |
| --- | --- | --- |
| the large job, on two cores, beside six busy loops in other sessions and other tests | 2 of 7 had an election; a run that passed took 15 to 18 s | 0 of 10, in 9 to 11 s |
| the burst's orphans, of 12,000 wanted, beside other sessions' compilers | 10,612 on one core, 16,024 on three | 20,004 on four |
| the storm's gap, of 99 ms allowed, likewise | not run. Earlier failures were 120, 122 and 193 | 36 ms |

In both elections the followers all lost the leader within 70 ms of each other, and service paused for 238 and 700 ms.

## Fix

The regressions' sandbox and `Lab::alone` start a session, and set its priority. `scripts/test` also keeps all three until nothing compiles or simulates, and the lab's two until the end, when each has the machine to itself.
No limit, workload, timetable or seed has changed.

## The burst is still a race

It must be logged in the second before the leader steps down. With that second cut to 200 ms, 11,789 orphans were made, so the margin is about five times. We looked for an event to hold it by:

| option | |
| --- | --- |
| A longer failure timeout | A leader that commits nothing refuses work after 1.2 s whatever the timeout, as the 2 s promise demands. |
| Pause the leader while the burst is made, since its own clock leaves pauses out | Worse on one core: 345 orphans, against 10,612. With the clients' keepalive timeout raised from 250 ms to 2 s there were 14,516, but that changes how they fail over. |
| Eight load processes | 12,773 on two busy cores. The server is as much the limit as the clients. |
| Slow the leader's clock with a preloaded library, until it has logged the burst | The clients would still be owed service within 5 s, so it would only be a longer race. Not built. |
| Run it again if the orphans were too few | That is running a test until it passes. |

## What is left

No priority helps against a virtual machine's host. A pause of 80 ms causes an election, and one of 100 ms is a gap. `scripts/test` prints how much the host took, so that such a failure can be recognised.
