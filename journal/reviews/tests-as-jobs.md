# Review of the runner that schedules each test

[The new runner](../decisions/tests-as-jobs.md) was read against 0.3.0's by somebody who did not write it, and then run whole for the first time, on a machine with a load average of 100 to 260.

## What held

- Every stage, test program, seed, planted bug and lint of 0.3.0's runner still runs. The one target with `test = false` has no tests.
- A failed build fails whatever needed it. A crash, a hang, and a Rust test that matched nothing each fail the run.
- `retry_storm`, the burst and `large_job_deposes_the_leader` have their limits, workloads and seeds. Only their priority changed.

## What broke

| find | fix |
| --- | --- |
| The storm, the burst and `restore` ran side by side, which nobody had tried. The storm allows a gap of 99 ms, and shared a disk with the burst. | They run one at a time again, and `restore` on a disk. That adds their two minutes to a run. |
| The end-to-end tests of disks, backups and syncs, and the unit tests of the server's log and the shard's journal, had moved to tmpfs, which holds a direct write to no alignment and has nothing to sync. | They have a real disk, once no compiler writes to it. |
| A regression that allows under 10 s, or counts on a leader or a lease, ran beside the builds unless it read a clock itself. | It waits for a quiet machine. |
| A clock was missed in a pytest fixture, a type's method or another module's helper. | They are followed. No end-to-end test had one yet. |
| No count of tests was printed any more. | The last line is `N passed, N failed`. |
| A listing that hung stopped the run for good, and a stage that listed nothing passed. | Both fail. |
| An interrupted run left its jobs' files in `/dev/shm`. | They are removed. |

We first counted `SystemTime::now` as a clock too. That made 135 more end-to-end tests wait, through helpers that only tell a restore the date, so it is left out.

## What the first whole run found

Each change had passed the tests near it. These were far from the changes that broke them.

| test | cause | fix |
| --- | --- | --- |
| `job_controls`, and the rolling upgrade from 0.3.0 | Each change to a queue or a schedule now leaves a record, and the lab counted 469 and 1 more keys than its clients had found. | The lab counts its own changes. An answered one must have left a record, and only a try with no definite answer is in doubt. Allowing a record for any try would have been simpler, and would have hidden a stray key. |
| the lab's load at the links | Its hello stated no cluster version, so it was taken for a gateway from before 0.3.0. | It states the replicas' own. |
| the planted "cut-off for keys by the restoring machine's clock" | Every restore now has a checked time, which raised the planted cut-off to the right one. All 1,200 seeds passed. | The bug now drops that time too. The 27th seed catches it. |

A planted bug passes on any failure of its seeds. So while four sweeps failed with no bug planted, their planted bugs proved nothing, and the slowest of them had to be run again.

`orphan_suffix_with_the_default_timeouts` found no orphans once, and the rolling upgrade to the next release fell 14 s behind its timetable. Both were at a load average of over 130, and neither was changed.
A cold build was only read, and not run.

## What it left open

- Seed 4000000061 had no leader for 5 s: three replicas, one with a hung disk, and the best log on one whose disk had just been slow. The next 338 seeds passed. Elections have not changed since 0.3.0, whose seeds draw other histories.
- A gateway that exits for its version once logged a line after its error, which failed a test that reads its last line.
