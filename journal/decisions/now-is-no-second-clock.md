# `--now` is no second clock

## The problem

A restore keeps a delayed job only if the lost cluster cannot have run it, so it must know when that cluster ended. In 0.3.0, without `--now`, the new replicas' clocks overruled the restoring machine's, and jobs that fell due before their start were lost at the reopening, [out of order](../bugs/restore-shuffles-a-keys-lost-jobs.md). With `--now`, the stated time was believed.

To be rid of the disorder, `--now` was made compulsory. The runbook's `--now $(date -u +%FT%TZ)` reads the operator's clock only because it goes through `ssh`. Typed on the restoring machine, it reads that machine's own. One wrong clock was then believed twice. If slow, it keeps jobs and ticks that have run. If fast, it sets a cut-off in the future, which refuses right keys and cannot be undone.

## Why both cannot be had from clocks alone

These two leave the same directory and the same log:

- the restoring clock is an hour slow, `--now` is read from it, and the replicas start at once;
- every clock is right, and the replicas start an hour later.

A job that is due in that hour may have run in the first, and has not in the second. It must be lost in both, and that is known only after the start. So any safe restore has late losses.

| option | why not |
| --- | --- |
| believe `--now` within a minute of the start | cluster version 5 did, and a slightly slow clock ran jobs again |
| believe it if the first replica's clock agrees with the others' | the clock may have been set meanwhile, or the restore run in another pod |
| lose, at the restore, all that is due in the next minutes | it loses more, and a later start still has late losses |
| time the gap by the kernel's boot clock | sound, and the best next try. It needs a new log entry, and still falls back after a reboot or on another machine |
| put the late losses in order | tried in 0.2.0, and it hung |
| only make `--now` optional again | the runbook's command would stay unsafe for whoever types it on the restoring machine |

None of these was built for this decision. `now_from_a_slow_clock_runs_a_job_again` shows the harm on real processes.

## The decision

`--now` is optional again, since requiring it now buys nothing. It still stops a restore on a machine that disagrees with it. It is believed over the replicas' clocks only in a group of one, or with `--trust-now`.
The state machine is as in 0.3.0: only what the command puts in the plan has changed.

The cost is that [the disorder](../../docs/known-issues/late-losses-are-out-of-order.md) is open again, and reaches those who give a right `--now` without the new flag. A lost job is listed, and can be retried. A job that has run twice cannot be taken back.
