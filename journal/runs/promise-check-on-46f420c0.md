# `faults` on 46f420c0, on a starved machine

One run, through embedded gateways, with a debug build. **No check found a broken promise,** and it exited with 0.

```sh
promises/run --gavel gavel --only faults --through embedded --seed 131 --rate 20
```

The rate is half the default, since the run shared eight cores with builds and a whole CI. It took 6 min 21 s. Its summary, as it came:

```text
== faults, seed 131, 6 machines, 0 standalone gateways, TLS and tokens: False
transactions: 20,989 committed, 6,923 aborted, 3,964 absent or forgotten
jobs: 25,004 succeeded, 5,115 absent, 2,947 cancelled, 750 failed, 5 lost
calls: 86,608 ok, 35,273 unsent, 18,955 no_quorum, 6,674 recovering, 4,292 unanswered, 3,267 shard_unavailable, 2,760 conflict, 1,657 not_found, 1,269 key_reused, 1,071 outcome_unknown, 460 key_expired, 12 invalid, 6 too_large
final reads: 328,485
seen by participants: 46,237 delivery, 30,706 start, 28,197 dispatch, 6 stale
rejected by stock shards' fences: at least 5
faults: 28 kill replica, 16 cut replica, 10 pause replica, 8 power machine, 4 rollback replica, 3 wipe replica, 2 swap_disk shard, 2 pause worker, 2 kill worker, 1 kill postgres, 1 pause prepared, 1 kill reserve, 1 kill prepared, 1 cut machine, 1 kill shard, 1 pause shard
faults made milder: none
steps put off: 16 of 20 over 0 s; longest 2.02 s
faults slow to bite: 10 of 73 over 0.5 s; longest 1.67 s
commands: 28 lead, 13 lead (failed)
epochs: 61; statuses that showed a cut log: 83
longest gap: 1.16 s, at 'a majority that has forgotten: wipe reboot'
slowest refusal: 0.86 s
longest wait for TCP before the final reads: 0.4 s
this machine: load average 205 to 453 on 32 cores; the worst recorder waited for a core 73% of the time, and stalled for 0.23 s in a usual second; longest stall 1.52 s
timing            ok of 222       service resumes within 5 s
timing            ok of 1,946     writes are refused within 2 s
timing            ok of 4,074     elections rerun nothing
doctored records: 50 of 50 caught
```

All 32 checks of safety passed, and both of the record.

No other scenario was run, nor standalone gateways. The build is from before [the further bounds on windows of work](../reviews/growing-windows-of-work.md), and before any other fix that followed 46f420c0.
