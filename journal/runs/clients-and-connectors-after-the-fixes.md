# The clients and connectors after the fixes to 0.2.0

A model tested a release build with PostgreSQL 15, on four cores of a busy machine. All files were in memory.

## Found

- [After a pause, a gateway gives jobs to closed takes](../bugs/paused-gateway-gives-jobs-to-closed-takes.md)
- [One payload stops every relay](../bugs/one-payload-stops-the-outbox.md)
- [A relay misses lost jobs whose rows come from a dump](../bugs/relay-misses-rows-of-a-dump.md)
- [A forked Python client saves work in another cluster](../bugs/forked-python-client-changes-clusters.md)
- [The guide's HTTP worker drops a result](../bugs/guides-http-worker-drops-a-result.md)
- [With `--wait saved`, a job succeeds although its transaction aborts](../bugs/job-succeeds-although-its-transaction-aborts.md)
- [A `--url` of keywords ignores `PGPORT`](../bugs/keyword-url-ignores-pgport.md)
- [A worker that never reached the cluster stops its successor](../bugs/cut-off-worker-replaces-its-successor.md)
- [Python's `Finish` joins a drill](../bugs/python-finish-joins-a-drill.md)
- [A `Finish` that reaches another cluster fails its job for good](../bugs/misdirected-finish-fails-the-job-for-good.md)
- [A killed step before `--completes` fails its job for good](../bugs/killed-producer-fails-the-job-for-good.md)
- [A relay that reaches another cluster refuses sound rows](../bugs/misdirected-relay-refuses-sound-rows.md)
- [A pipe that is named twice gives an empty payload](../bugs/pipe-named-twice-gives-an-empty-payload.md)
- [A huge deadline hides a saved job](../bugs/python-huge-deadline-hides-a-saved-job.md)

## What held

Each run took one to four minutes. Most had three replicas and two standalone gateways, which were killed, paused, stopped, cut off in one direction or both, and given 25% loss.

| load | further faults | result |
| --- | --- | --- |
| 12,755 jobs for HTTP workers, with snoozes, cancellations and completing transactions | takes abandoned and repeated elsewhere | no job was lost or out of order, and no at-most-once job ran twice |
| 12,226 at-most-once jobs for Go, Python, HTTP and command workers | 79 orderly restarts of workers | each ran once, and succeeded |
| 30,914 commits on a Go shard and a PostgreSQL shard in each mode, and 14,071 outbox rows, in two runs | 16 synchronous failovers, 16 crashes, cancelled statements, 10 restores of the cluster | no half transaction or second effect, with 156 doubts settled from the rows. Every lost row was in doubt |
| the same load, in two runs | all three shards went back ten times, and the loss was accepted; three restores followed | each was quarantined. They differed only in work from around the losses, and nothing stayed held |
| 23,475 commits on two Go shards | about 690 writes and syncs failed by `strace`, with a restart or another `Run` | each was applied once |
| 19,100 outbox rows, three relays and full queues | relays killed and paused, open `DELETE`s | each ran once, in order |
| 32,488 submissions by commands, batches, Python and HTTP | no majority | none that was refused was saved, and none that was answered was missing |
| 48 bulk changes | the majority lost part-way | none that was refused had changed a job |

A waiting take got no job once its token had been revoked or had expired.
The shell examples for transactions and jobs in the README and in the guides to PostgreSQL, the outbox, schedules and the command line ran as printed.

## Not judged

- The 5 s and the 2 s. Secured clusters under faults. The Rust SDK, except through the command. The guides to Go and Python.
- A failed sync that loses its pages, or a power cut under a shard.
- Three more runs of the PostgreSQL load gave no verdict. Two failed in the harness. The third hung after its load had been told to stop, and was not traced; it did not recur.

## Leads

- `gavel worker` gives its programs the cluster's name, but not its identity. In one try, a program's `gavel job submit` succeeded while the address led to a drill.

The rest are by reading.

- After the outbox's database is restored, a key made from a reused id, with the same payload, passes as relayed and makes no job.
- `gavel.resend` keeps a row's id, so the row does not go to the end of its line.
- A relay with no rows to check never logs `checked every relayed row`, which the guide says to wait for.
- The guide's HTTP worker stops its heartbeats after one broken connection.
- A Python worker that is too busy to stop hands back at-most-once jobs that it never started, which are then `lost`.
