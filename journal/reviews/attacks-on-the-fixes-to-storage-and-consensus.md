# Attacks on the fixes to storage and consensus

A model testing the core read these fixes, and attacked release builds of them for half an hour, on a busy machine.

## Finds

| fix | what broke | case | new with the fix |
| --- | --- | --- | --- |
| a7e934f7, pacing | At round trips of 80 to 120 ms, with no loss, jobs of 200 to 500 KB depose one leader after another. So did bursts of 100 jobs of 10 KB, with errors | `job_between_regions_deposes_the_leader` | yes |
| 478cf3df, handing over | If every disk's reads take 3.5 s, the leadership moves every 3 s, and no shelved job runs | `slow_reads_everywhere_pass_the_leadership_round` | yes |
| c9b76375, due jobs on full disks | Jobs that wait for a running job's concurrency key still fill the disk. Plain ones no longer do | `due_jobs_of_one_key_fill_the_disk` | no |

A proxy of connections acknowledges at once, and so hides the first. `regressions/rig/long_route.py` delays the packets themselves.

## What held

| fix | attack |
| --- | --- |
| 7bb2f5bb, segments | 209 kills of a group of one with segments of 256 KiB, a third of them followed by a roll back to 0.2.0. None of 3,186 saved jobs was lost |
| 7bb2f5bb, a7e934f7, e48c586d | Two checked runs of random faults, in groups of three and five mixed with 0.2.0, which then raised the version. The checker read back about 176,000 keys with no complaint. Replicas stopped only for want of room |
| a7e934f7 | The leader's link alone was thin, or dropped long packets. With a sound majority, writes resumed within 3.6 s, as before |
| 478cf3df | The leader's reads hung, also in a bare majority. The jobs ran within 3.6 s |
| 3d94b391, backups | A chain of four, from replicas and commands of both releases, was restored with and without `--trust-backup-time` |

Three more random runs never reached their final check. In the one that was examined, the load was resending a batch for ever, probably one over the size limit. With smaller batches the same seed ended.

## Not attacked

Only read: 9a2a5b55 (torn records; no power was cut), 367e2a9e (read errors), d9523f93 (votes' room), 2607c04f, and the byte order mark. The delay of e48c586d was not timed. Nothing after bb46d929 was tried.

## Leads

- With 30 ms of jitter, pacing halved the rate of jobs of 200 KB, and cost an election.
- At a round trip of 30 ms with 1% of packets lost, jobs of 200 KB bring elections and refusals, in 0.2.0 too. Reno may make such a link thin.
- A leader whose reads alone take 1.8 s stays, and its shelf drains slowly.
- By reading: on full disks, an unread page of timers holds up its queue's later timers until no job is ready, whatever their priority.
