# The last fixes to the state machine, the connectors and the gateways

A model testing the edges read these fixes, and attacked them on real processes for half an hour, mostly in b97e4075. Unless a row says otherwise, it ran once.

| commit | how | result |
| --- | --- | --- |
| 057183e0, an adapter waits for a cluster | a restart with a refused token | **regression:** it waited for ever, and gave a false reason. `adapter_with_a_refused_token_waits_for_ever` |
| e0b4e735, the outbox | a relay that starts under `pg_restore`, plain and parallel | **it exited** if a table before its own was being loaded, as it did before the fix. `relay_exits_under_a_load`. The order of rows was only read |
| 1474d9e1, `settle` counts shards | a restore from the restored cluster's backup, twice | **the missing shard is forgotten.** `second_restore_forgets_a_missing_shard` |
| the same | an upgrade from 0.2.0 under load, with its shards joining and being killed | held: 529 transactions and jobs, and no shard stopped |
| 3285bb83, workers' names | six pairs of Rust and Python workers, busy with at-most-once jobs; the leader killed, the holder paused or killed, the rival sent SIGTERM | held |
| 56449865, reset takes | 100 takes from one HTTP/2 client, beside floods, kills and pauses. None was reset | held: none of 17,525 jobs was lost or given twice. Under a flood the median wait rose from 0.5 to 16 ms |
| 1a006ad0 and 2d80ee9c, thin links | jobs of 0.6 to 1 MB, at 0.4 to 2 Mbit/s, with the command and Python | all arrived, given time |

**Only read:** d1710197, a95d6de7, 09e84bb2, 24fca7bc, 0269df93, eed28983, ff1a8b85 and 0983c058. The last seemed to hide a `gavel: give up`, which its author confirmed, and fixed in a0e394fa.

**Not attacked:** 75df4b5c and all that came after it, and Go's SDK. The change that makes a timeout wait for a heartbeat was read in draft.

**Two changes break 0.2.0's set-ups on purpose.** Since 25b2de56 a replica with `--worker-lease 2s`, which 0.2.0 allowed, does not start. Since d1710197, by reading, a worker with `--queue a,b` serves neither queue, and gives no error.

## Leads

- At 400 kbit/s with a queue of 200 packets, `gavel job submit` gives up on 1 MB after 7 s, unless `--retry-for` is raised. It did before these fixes too.
- On that link a Python worker got 600 kB in 25 s, and in 16 s with 0.2.0's SDK.
- The outbox's `loaded_index` can match by chance on a new server, which would hide a parallel load. In one try the OIDs were 5 apart.
- A worker's age leaves out the time for which its machine was suspended, so it could pass for the later one.
- Copies of a delivery differ in `issued_at_ms` once a shard has joined, although the `.proto` says that they never do.
