# Upgrades and restores after 0.2.0

A model tested the operator's tools on the release binary of a65b1ea3, beside that of 0.2.0. Every node was a real process, on four cores of a shared machine. No timing here is a measurement.

## Found

Each was repeated, and has a control. The last three need the binary of 0.2.0, so their pages have a script in place of a marked case.

- [A restore from a survivor's backup loses delayed jobs that are not due](../bugs/survivors-backup-loses-delayed-jobs.md).
- [A replica that restarts can run a key that a gateway still remembers](../bugs/restarted-replica-runs-a-lost-key-again.md).
- [A job can be cancelled although the doubt that completes it commits](../bugs/job-is-cancelled-although-its-doubt-commits.md).
- [A schedule that is put again runs its new job at its old times](../bugs/restored-schedule-ticks-by-its-replaced-times.md).
- [The `gavel` of 0.2.0 can back up a drill](../bugs/old-command-backs-up-a-drill.md).
- [A key in the query can be answered `not_found` during the upgrade](../bugs/key-in-the-query-is-not-found-during-an-upgrade.md).
- [A paused gateway of 0.2.0 can lose a job after the raise](../bugs/paused-old-gateway-loses-a-job.md).

## Under load

Seven runs had 397 faults and operator's steps between them: stops, kills, pauses, cuts, wipes, power cuts, replacements, hand-overs, renewals, chains of backups, and 24 restores.
In four, each restart chose either release, and three of those ended with the raise. Three were secured, and three had a shard of 0.1.0.
The load was two-shard transactions, resent keys, schedules, and jobs with delays and concurrency keys, for workers over HTTP and the SDK.

A checker found no answer that changed, but for what came after a backup. No effect or at-most-once job happened twice, no key's jobs were out of order, and no tick was missing.
The replicas' audits agreed, and no node exited unasked. Outside restores, writes never paused for over 4 s. The one run with `--rerun-jobs` was not checked for order or for jobs' repeated effects. The runs with restores used only timed keys.

## What else held

One run each, unless a number is given. These scripts were not kept.

| run | result |
| --- | --- |
| a replica killed or wiped, and rolled back, during `cluster upgrade` (30 times, of which one raised the version) | the answer matched the version, and the group served again |
| 120 graceful restarts under commands and Python's calls for schedules and queues | no error but for the known one, which SIGTERM causes too, and one `cluster status` that exited with 7 |
| the CA and the token key rotated, with a node paused, cut off or killed at each step (3 runs) | work went on, and no shard or worker stopped |
| certificates that expired, and were renewed | service resumed |
| a revocation that was never committed | no node kept it |
| a restore without one replica; `replace` at the same address, and in a group of one; directories moved to another file system; a lasting witness through roll-backs | as the runbooks say |
| `remove` beside a dead newcomer, a hung disk or a recovering replica | refused |
| 183 reboots or wipes, each as soon as the last replica was ready | nothing was lost |
| back to 0.2.0 from the backup, after the raise | the new gateway, shard and worker carried on |
| 16 backups in a chain, across the raise, with a retention of 4 s | kept keys and dead letters were right |
| 3,000 mostly shelved delayed jobs, lost in a restore and retried | all kept their due times |
| endings of takes, forgotten after 17,000 others and ten minutes | 410, or a new take |

## Not judged

Runbooks over real `ssh` and systemd; Docker and Helm; a running process that is really set back. The console's views loaded with no error in a restored and a mixed cluster, but its buttons were not tried.

## Leads

- A bulk retry from after the backup, resent after `reopen` with the same timed `Idempotency-Key`, retried an at-most-once job again. By reading, a resent bulk cancellation takes newer jobs, even while closed.
- `gavel cluster status` does not say that its cluster is a drill.
- By reading, an empty replica follows whichever of a drill and the live cluster calls first, if both have its name and address.
- By reading, `remove` counts the replicas that the asked one hears, which may not hear each other.
