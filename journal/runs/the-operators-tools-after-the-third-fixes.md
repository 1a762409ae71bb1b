# The operator's tools after the third fixes

A model tested the operator's tools on the release binary of a0f2cf02, beside those of 0.2.0 and 0.1.0. Every node was a real process, with its files in memory, on two shared cores. No timing here is a measurement.

## Found

Each case showed its bug in three runs of three, and has a control. None is marked.

- `emptied_shard_aborts_a_doubt`: after a restore, an empty shard with `--accept-data-loss` passes for one that was never asked. A transaction that was committed and applied is aborted with no verdict. 0.2.0 does the same.
- `second_restore_from_one_backup_forgets_a_shard`: when one backup is restored twice, `settle` no longer waits for a shard that joined after it. The simulator found this at the same time.
- `increment_continues_another_history`: after a cluster has gone back to an old disk, `backup --since` and `verify` pass a chain that `restore` refuses.

## What held

One run each, unless a number is given. These scripts were not kept.

| run | result |
| --- | --- |
| three replicas and a gateway under two-shard transactions, at-most-once jobs and resent keys, with kills, pauses, cuts, wipes, replacements, late shards, either release, the raise, and restores of chains (7 runs of 55 to 150 s; five began on 0.1.0). One restore was by 0.1.0, with the upgrade before its doubts were settled, and three went back to a backup from before the raise | every transaction was on both shards or neither, no job ran twice, and no answer changed but those from after a backup. The replicas' audits agreed, and no node exited unasked |
| the same with shards that were emptied, put back on copies or removed, also during restores (4 runs) | nothing was applied twice or left reserved, and the sound shards agreed |
| 87 upgrades from 0.1.0, each killed up to nine times, with either later release | every group served, and sampled keys were right |
| a survivor's backup from the middle of that upgrade | it restored all 3,000 jobs |
| 29 rolls between 0.2.0 and this build, and the raise, with shards and workers of all three releases | 5,020 transactions committed with no error, and each job ran once |
| a chain of 34 backups under shelving and a retention of 3 s, also from replicas that were behind | five prefixes restored. In the three with a majority's backup last, no sampled job was missing |
| 9,011 doubts, with the leader killed during `settle --from` | all were listed, and a second run settled them |
| the alerts in a real Prometheus, with shortened waits, through 11 states, on an earlier build | each expected alert fired, and every metric that the rules, the dashboard and the guide name exists |

## Not judged

The console, `deploy/install`, tokens and certificates were mostly only read. Docker, Helm and systemd were not run.

## Leads

- If 0.2.0's command restores a backup of 0.1.0, the cluster gets a new identity, and a running shard on the new SDK exits until it is restarted. That was seen once, in an eighth run. By reading, going back to 0.1.0 and upgrading again does the same.
- By reading, a chain from two histories could also pass `restore`, with the wrong jobs, if a hole on the shelf lies where its backups meet. Two tries were refused.
- The runbook does not say that a shard on 0.1.0's SDK gives `settle` no count of shards.
- By reading, `deploy/install` leaves `witness.conf` in place when the setting is removed, so the unit may not start once that folder is gone.
- `gavel cluster doubts` shows a key without its leading space, except in `--json`.
- `GavelWaitingJobsDamaged` alone has the severity `critical`, so a route for `page` misses it.
