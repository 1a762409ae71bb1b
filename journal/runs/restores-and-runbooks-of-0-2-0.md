# Restores, runbooks and a secured cluster, on 0.2.0

A model tested the operator's tools on the release binary of c84d6e52. Every node was a real process, in a private network, with its files in memory, on three cores of a shared machine. No timing here is a measurement.

## Found

Each has a marked case, which showed it in at least three runs, and a control.

- [In a closed cluster, a new job overtakes an overdue one with its concurrency key](../bugs/new-job-overtakes-a-held-job.md).
- [A transaction in doubt does not hold its job's concurrency key](../bugs/doubt-gives-up-its-concurrency-key.md).
- [After `--rerun-jobs`, lost jobs on the shelf are neither listed nor counted](../bugs/lost-jobs-on-the-shelf-are-in-no-list.md).
- [A restore shuffles a concurrency key's lost jobs](../bugs/restore-shuffles-a-keys-lost-jobs.md).
- [Going back to the current disks leaves every replica recovering](../bugs/current-disks-are-taken-for-old-ones.md).
- [A shard or worker with a higher fence ignores all work in silence](../bugs/shard-with-a-higher-fence-hangs-in-silence.md).
- [The status says that a restored cluster takes writes while it waits for a replica](../bugs/status-says-a-regrowing-cluster-takes-writes.md).
- [Ticks from after a restored cluster's start are lost](../bugs/ticks-after-a-restore-are-lost.md).

## What held

One run each, unless a number is given. These scripts were not kept.

| run | result |
| --- | --- |
| 6,000 mostly shelved jobs with delays, `run_at`, priorities and concurrency keys, and nine HTTP workers that sometimes snooze. Restored once or twice, with and without `--rerun-jobs` (4 runs) | each job was completed once or lost. None was early, wrongly lost, out of order, or beside another of its key |
| a secured cluster under two-shard transactions with at-most-once jobs, while the CA and the token key were rotated, tokens revoked, and replicas replaced (3 runs; in one, five replicas and two gateways were also killed, paused and wiped) | all 2,866 were applied once on each shard, and each job ran once. No shard or worker stopped |
| a replica killed, stopped, paused, rebooted or wiped just after a restored group of five started (50 times), and one killed, rebooted or wiped during `replace` (28 times) | every group served again. One `replace` exited with 7, and succeeded when repeated |
| 301 schedules, restored from a backup 20 hours old, with a failover | the last 1,000 ticks of each frequent one became jobs, and all 20 of the hourly one were lost |
| a restore with a retention of 3 s; with a removed shard; from a survivor, before and after its reboot | keys, written-off parts and due times were right |
| a secured 0.1.0 upgraded, restored by 0.1.0, upgraded again, raised to the stand-in release, restored from version 5, and rolled back | the shard's count stayed right, and a revoked token stayed revoked |
| a token revoked or expiring during a take, at a replica and a gateway, in HTTP/1 and 2 | `outcome_unknown`, and no job was given |
| 66,000 takes with long leases, a wiped replica and a change of leader | 65,536 got distinct jobs and completed them; the rest got 429 |
| data on ramfs, which refuses direct writes | it served, restarted and was restored |
| pages on both sides of the shelf's holes damaged on two replicas of three (2 runs) | a backup, a rebuild and the drain all succeeded |
| 800,000 jobs of 900 bytes, with default settings | at most 721 MiB of memory, and 521 after a restore |
| the outbox's database put back from a base backup, under a running relay | no job ran twice. During `pg_restore --clean`, the relay exits with 1 |

## Not judged

The console; runbooks over real `ssh` and systemd; Docker and Helm; a secured cluster under partitions; forgotten endings of takes; a running process that is really set back.

## Leads

- A job stays `lost` when the doubt that completes it is settled as a commit, so a bulk retry repeats work that the cluster knows to be done.
- A restore forgets a queue's later pause or limit, and later retries and dismissals. Neither its output nor the runbook names them.
- By reading, no page of the shelf is read for any queue while a sweep runs and jobs take over twice their share of memory. Held jobs could keep a closed cluster so. One try did not show it.
- Going back to the current disks reuses the epochs and fencing tokens of the run on the old ones. What a replica does that kept a disk from the other history was not tried.
- `backup --replica` said "its replica had no majority" just after another replica's restart, in both runs with damaged pages. An election is the likely cause.
