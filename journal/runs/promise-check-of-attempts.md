# The outside check of attempts that workers end

[The check](../../promises/README.md) was run by somebody who wrote none of the product, with seed 59 and debug builds. Results are as they came.
**No run lost work, gave a wrong answer or had a second effect.** Limits of time did break. The runs shared eight cores with each other, on a machine of 32 at a load average of 230 to 880.

## New incidents, and 0.3.0

No record had a handler that outlasted its timeout, or a worker that came back with a result, so `attempts.py` is new. The old server ran with the new SDKs, through embedded gateways.

| incident | on 0.3.0 | on 06ac3376 |
| --- | --- | --- |
| `handlers_outlast_their_timeouts` | 87 of 155 later attempts overlapped, by up to 5.8 s | passed by both routes |
| `workers_return_with_results` | 35 of 36 results were thrown away | cut short once, as below, and then passed |
| `jobs_wait_for_a_napping_worker` | 18 of 18 jobs were charged | passed |
| `cancellations_follow_retries` | 8 of 8 trials failed | passed |
| `completions_outlast_an_outage` | passed, since the bug was in the SDKs. With 0.3.0's Go and Python SDKs too, 4 of 6 jobs did not succeed | late once, as below, and then passed |
| `late_results_meet_later_attempts` | not run | passed by both routes |
| `dead_workers_are_waited_for` | not run | failed three times, as below, and then passed: 0.2 s under a taken name, and otherwise 124 s |

Three of them were wrong as first written:

- A Go worker finished a job between SIGSTOP and its stopping, so that job never showed the lease's end. Such jobs are now released only afterwards.
- An outage outlasted the load's deadline of 20 s, and a call that expired just as the majority returned was judged unserved. The load now rests for most of that outage.
- A dead worker had two jobs, and a loss among others is rightly not charged. Each now has one.

## Scenarios, on 06ac3376

| | `faults`, embedded | `faults`, standalone |
| --- | --- | --- |
| keys | 134,385 | 148,308 |
| the record | **35,658 keys were not read back from everywhere** in time | whole |
| *attempts start once with rising tokens* | **34 breaches** | **1 breach** |
| other safety checks | held | held |
| longest gap in service | **9.18 s** | 2.29 s |
| refusals over 2 s | **16 of 1,836,** up to 2.65 s | **518 of 5,975,** up to 7.87 s |
| *elections rerun nothing* | **2 breaches** | **16 breaches** |
| the worst recorder waited for a core | 93% of the time, and once for 12.4 s | 94%, and once for 6.1 s |

All 35 safety breaches were third starts of jobs with two attempts, on probe workers. The check excused a loss only if the worker's session had ended, and a session now outlives its lease.
In all 35, a replica had logged that the worker fell silent between two of the job's starts. The check now also excuses an attempt that was never settled, if its session was opened again before it heard of any later token, and had no ending answered in the lease before that.
That is a little wider than the truth, since a probe is not told of a lapse. Judged again, both records pass that check, and every forgery is still caught.

The 18 jobs that ran again had all begun within 8 s before their machines' power was cut, and the check allows 4 s. No replica logged a lost lease for their workers then.
Starvation is the likely cause of those and of the late answers, but **`faults` was not repeated on an idle machine.**

`rolling` passed from 0.3.0 to 06ac3376, through embedded gateways, with a longest gap of 0.82 s. `fences` passed through a standalone gateway.

## Older incidents, on 06ac3376

74 ran, each by one route, and 64 passed. The last few had the Python SDK of 76491cd4.

| incident | what came | what was done |
| --- | --- | --- |
| both of `worker_dies_as_followers_fail_*`, `deadlines_on_slow_disks`, `programs_end_with_their_attempts` | a killed worker's last attempt stayed `running`, as it now should for 2 minutes | they watch a job with attempts left, within the same limits, and passed. So does `elections_recur`, which was mended before it ran. The last attempt's end moved to `dead_workers_are_waited_for` |
| `http_workers_keep_to_the_rules` | a take of 6 s outlasted the recorder's timeout of 5 s | two takes of 3 s. It passed by both routes |
| `retries_by_hand_lose_their_majority` | 8 commands with a timeout of 2 s took up to 3.3 s. The recorder stalled for 2.2 s | nothing |
| `jobs_wait_for_a_late_shard`, `jobs_race_their_rows`, `tokens_keep_to_their_queues`, `shelved_jobs_outlive_their_replicas` | saves took up to 6.6, 8.0, 5.4 and 11.8 s, all within about a minute at a load average near 770. The second also missed 399 final reads | nothing |

## On 76491cd4

This has later fixes to workers and to `restore --now`. The load average was 160 to 290, and **every run passed.**

- `restore`, through standalone gateways, and `fences` by the other route.
- The twelve incidents of [After a last fix](../../promises/README.md#after-a-last-fix), through standalone gateways. They include the seven new ones.
- Eight incidents about restores, through embedded gateways.
- The other three incidents whose saves had been late.
- All 41 of the finders' scripts for 0.3.0's bugs. Two hold only because a guide or a message now gives the warning that they accept: HAProxy still hides a hang-up, and a standby with a lower setting still pauses.

## Not run

`members`, `overload`, the crowds, `upgrade` and its four incidents, and most incidents about disks, links, clocks and power.
The upgrades begin on 0.1.0 and keep its shards, which are now refused, so they need mending first.

## `faults` again, on an idle machine

The same seed, 59, by both routes, on c8a23d32's servers, with the stricter excuse that needs the leader's word of a lost lease. **No check found a broken promise.**

| | embedded gateways | three standalone |
| --- | --: | --: |
| transactions committed; jobs succeeded | 36,468; 36,758 | 50,728; 50,835 |
| faults; epochs | 72; 59 | 114; 62 |
| longest gap in service, s | 0.95 | 1.02 |
| slowest refusal, s | 0.02 | 0.47 |
| doctored records caught | 50 of 50 | 51 of 51 |

The load average was 5 to 33, against 230 to 880 before. The election's fix also lies between the two runs, so this does not show which of them ended the long gap.
