# Review of the state's rewrite, of two fixes, and of the SDKs' batches

The reviewer, a model, wrote none of these. The runs were on a machine with a load average of 40 to 215.

## The state

Nothing broke. This part was mostly reading.

- **Recent keys.** A key could run twice only if a look-up overstated `through`. The key store reads that before it probes, and raises it after it appends. After `CheckAgain`, the next look-up waits for the entry that gave the verdict,
  so one match cannot recur. A transaction's or a retry's own key is judged before its jobs or its resolution. A replica that stays over 2 s and two generations behind the log would keep checking again; that was not tried.
- **Differences between replicas.** Ranks and loads are unique above their slots and seats, and what leaves a hash table for a snapshot is sorted. The random logs of `crowds.rs` passed with 400 cases, where CI has 12.
- **Memory and cost.** A stuck row gets a copy of its bytes, and a stuck delivery leaves its ring. The tables keep their peak size until a restart. A ranking is walked for 16 workers at most from each end.
- **Changed tests.** Two now expect `CheckAgain` in place of `Duplicate` or `conflict`. Both still show that nothing runs.

## Shards without receipts

Two of 1ceb87d's stock shards ran against three replicas, with 24 callers, two of which sent each key.

| faults | committed | each shard's count | quarantines |
| --- | --- | --- | --- |
| 18 leaders killed or paused, and a shard killed 3 times | 6,112 | 6,112 | 0 |
| 6 leaders killed or paused, with 6 fetched snapshots | 5,545 | 5,545 | 0 |

After the first run, every disk and witness went back, and the cluster issued five more deliveries to each paused shard. Both were quarantined when they woke, and the first new transaction stayed pending.
Restores and the upgrade were only read. With the challenge switched off, both of its tests fail.

## The caller's clock in a backup

With that clock ignored, both of its tests fail, and so does a new one from end to end. That one sets the time in its own request, so nothing tests that the command line sends it.
The decision's entry says that the second clock also works for a replica that is behind. That holds only if the replica's time still agrees with that of the last entry, which a lone survivor's may not. The limits now say so.

## Batches and supervisors

**A Rust batch sent calls after their deadline,** if they had waited for a gateway and the batch was polled late. The caller got `outcome_unknown` for work that need never have been sent. Such a call is now refused.

Python's batches held after a fork: two processes sent the same 6,000 keys, a `BatchError` crossed a pool, and a callback's exception or a cancellation ended the batch.
The Rust envelope and the kept supervisors showed no fault, and the four changed tests are as strict as before.
In Go, 0.1.0's guide only ever sets `Key`. A program that fills in its own key after `spec.Key == ""` still compiles, and no longer does so. Only the changelog guards against that.

## Names in Python

With a silent name server, a name from `/etc/hosts` took 11.9 s.

| option | result |
| --- | --- |
| `GRPC_DNS_RESOLVER=native` | 1.1 s. But with five names that were not in the file, a call to a sound address took 7.9 s after a pause, against 8 ms before. We infer that the look-ups held gRPC's threads. It also changes the program's other channels |
| **look names up in the SDK, with one thread for each name** | the name server is not asked, and that call takes 14 ms |

Each figure is from one run.

`test_a_call_in_flight_is_given_up_in_time_though_pings_have_slowed` failed once for asyncio, with 3.0 s against 2.8, while four cores ran four clusters and the state's tests. It times streams that are already open, which this change leaves alone.
With two clusters, it passed four times each with and without the change. The cause was not found.
