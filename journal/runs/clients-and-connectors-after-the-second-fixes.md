# The clients and connectors after the second fixes

A model tested a release build of e6e396f9, on three cores of a busy machine. All files were in memory.

## Found

| case | what goes wrong |
| --- | --- |
| `relay_starts_jobs_before_their_rows_are_loaded` | during a `pg_restore`, a handler finds none of its transaction's rows |
| `open_delete_lets_a_row_overtake` | while a backlog's `DELETE` is open, rows of one concurrency key change places: 26 and 33 pairs of 40 |
| `failed_sync_makes_a_go_shard_call_its_file_damaged` | a later `Run` advises accepting the loss of a sound file |
| `resent_row_goes_ahead_of_its_line` | the guide says that it joins the end |
| `relay_never_says_that_it_has_checked` | with no relayed row, the line that the runbook waits for never comes |
| `worker_splits_a_queue_at_its_comma` | it runs other queues' jobs |
| `worker_hangs_with_sigchld_blocked` | jobs stay running after their programs exit |

## What held

The first two loads had three secured replicas, two standalone gateways, a Go shard, a shard in each mode on PostgreSQL 14 or 18 with a synchronous standby, two relays, and clients and workers in Go, Python and the command.
Processes were killed, paused and cut off, servers crashed, statements were cancelled and functions replaced. The checker compared the answers with the three shards' data, and the order of tries and of jobs.

| load | further faults | result |
| --- | --- | --- |
| 36,528 commits, in a run at each of three isolation levels | 20 promotions; tokens, certificates, the CA and the token key replaced | no half transaction, second effect, wrong answer or wrong order |
| 7,682 commits, in two runs | 16 restores of the cluster, with 157 doubts settled from the data | the same, and every job that had not run was `lost` or in doubt |
| 64,320 commits on a Go shard and a stock shard | 116 power cuts, as copies of a mounted ext4 image. A few unmounts failed in the harness | each was applied once. Of the stock, 3,000 items were read |

Two earlier runs with restores ended in the harness, when a backup found no replica while the machine's load was over 600.

Each of these held once: `pg_upgrade` from 14 to 18 under an adapter and a relay; the outbox's files put back, with 300 rows waiting again; rows resent by a relay that ran through a restore; 3,000 results of 65 kB at once from Python.
None of 89 variants of a batch and a payload was misread. A payload with a byte order mark is refused, although a batch is not.

## Not judged

The 5 s and the 2 s. HTTP workers under faults. The Rust SDK, except through the command. The guides as printed.

## Leads

Seen once:

- A filter that has read all its input, and then takes `/dev/null` for it, is killed, and the job succeeds with an empty result.
- `gavel: give up` is missed if a filter on standard error holds it for over a second.

By reading:

- After the outbox's database is restored, a reused id with the same payload, as in the guide's `confirm-7`, passes as relayed and makes no job. The guide does not warn of that.
- A relay that installs itself in a new database makes a later `pg_restore --single-transaction` fail.
- `gavel token create --queue` splits at commas too, and so covers other queues.
- A second signal cannot kill a Python worker that is a container's first process.
