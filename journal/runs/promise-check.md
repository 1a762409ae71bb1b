# The promises, checked by someone who did not write the code

**No promise was found broken at 6016183**, which the figures are from. The same runs, with the same seeds, were made at 6c5e8cb, 777ca68
and e29c43c as fixes landed; two alarms that they raised are below. The machine was shared (load average 40 to 180 on 32 cores),
so none of this measures speed. The README's "Try it" works as written.

- **Own**: a separate recorder and checker, in Python over HTTP against `gavel dev`, not kept in this repository. 32 clients and a probe on
  each replica made 182,429 calls on 42,589 keys, through 30 epochs: 64 kills, 18 pauses, 13 wipes, 10 rollbacks, 8 deleted witnesses and
  a flipped bit. Keys were retained for 30 s and the log was 2 MiB. The checker caught all five errors that were planted in a record.
- **Lab**: `tallowbrook-peak` (179,057 keys) and `tallowbrook-failover` (428,451) at `--scale 0.1 --set cluster.shard_sync=false`, and a new
  workload (176,849) with 20 signal, disk and network faults, many overlapping, syncing shards, 25% repeats and 15% abandoned calls.
- **Single**: one scripted case, without load.

| promise | how | result |
| --- | --- | --- |
| Saved work survives any minority, disks included, and has one outcome | own, lab | held: 33,474 keys read back, and finished |
| A retry has no second effect | own, lab | held: 6,738 repeats were `duplicate` |
| Another body is refused | own, lab | held: none of 2,321 was accepted |
| A forgotten key is refused, not run | own | held: 6,035 `key_expired`, none early; no timed key took effect twice |
| A refusal has no effect | own, lab | held: 3,054 keys absent |
| Replicas agree on unanswered work | own, lab | held: 35 saved and 45 absent, on all five |
| Reads are linearizable | own, lab | held: 94,441 answers against all earlier ones for the key |
| Commits are atomic and applied once, with their jobs | own, lab | held: 33,541 stock counts exact, nothing left reserved |
| Nothing aborts without cause | own, lab, single | held; a vote timeout and a stale token each abort |
| An attempt starts once, and tokens grow | own, lab | held |
| `at_most_once` never runs twice | own, lab | held: 541 jobs, 18 `lost` |
| A job completed by a transaction has one effect | own | held, including 11 that were rerun |
| An election reruns nothing | own, lab | held |
| Delays, timeouts, cancellation, priorities | own; priorities single | held |
| Old epochs are rejected | lab | held: 134 messages fenced |
| No uncommitted work is delivered | lab; own for jobs started | held |
| Without a majority, an explicit error in 2 s | own, lab | held: the slowest of 2,256 took 0.26 s |
| With one, service resumes in 5 s | own, lab | held: at worst 0.6 s in own, 1.3 s in the failover workload |
| An unconfirmed disk makes no majority | own | held: every row of the table of five replicas, and a rolled-back replica with two that lagged; `trust-disk` resumed |
| A shard on an old disk is quarantined | own | held, and it recovered on its true disk |
| A dead shard or an unserved queue stops only its own work | single, with small limits | held |

The 5 s is as [the guarantees](../../docs/guarantees.md) qualify it. Four of five replicas, all rebooted, are a reachable majority and still refuse.

## Two alarms from the separate checker

- At 6c5e8cb, 408 writes without a majority got no error. All were broken pipes on the recorder's kept connections to replicas that had
  just been killed. The recorder now notices a closed connection before it writes; the check is unchanged.
- At 6c5e8cb and 777ca68, 10 and 15 job programs wrote their first line up to 8 ms after one of a higher epoch on the same worker. All were
  within 50 ms of that worker waking from a pause, with tokens lower than any of the new epoch's. Programs start side by side, and are
  often out of order within one epoch too, so this record cannot show in which order messages were accepted. The later runs' silence
  is chance, not a fix. The result for fencing rests on the lab, which records arrival.

## Not checked

Full scale and the three large scenarios; separate machines; real power cuts, and so whether syncs reach the disk (a reboot here is a deleted
witness); failed writes; wrong clocks; a day's retention, and ULIDs; memory over a long history; overload of a whole replica; clusters of
other than five. Network faults were judged only by the lab's own checker. Nobody else has reviewed the separate one.

## Repeated after the last fix

The code's author ran the same scripts, unchanged, at 9d99b3c. The three lab workloads passed. The separate recorder made 217,782 calls on 52,199 keys, and its only alarm was
the one about a woken worker: 9 programs logged their start up to 4 ms after one of a higher epoch, all about 80 ms after the worker woke. 108 were as much out of order
within one epoch, so that record still cannot settle it.

The author ran them again at 4783ed1, after the work on failover. The three lab workloads passed, and the separate recorder's 221,745 calls on 53,361 keys raised no alarm.
These scripts do not cover the PostgreSQL shard, or the Python and Go SDKs.
