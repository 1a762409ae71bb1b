# P15: a majority that needs a laggard saves nothing until that has caught up

## How it showed

Of three, one was 100 MB behind and another died. At 100 Mbit/s, writes stopped for 9 s. If the laggard needs a snapshot, the wait also grew with all the keys that the leader kept, since it read every one.

## Cause

Raft counts a replica's acknowledgement only if it has everything before the entry. That is what lets an election compare logs by their last entries.

## Fix, of the part that grew with all the keys

The storage engine numbers its writes, and each table knows the newest that it holds part of. Each checkpoint notes a milestone: the engine's number, and the latest finish among the records written by then. A sender takes the last milestone
before the laggard left, and reads only newer tables. That is what was written or merged since, which follows the lag. An index by finish would be exact, but costs a second write for each key, and a random read.

**Why it is safe.** Consensus is unchanged, and so is the set of keys that is sent. A record that finished after a milestone's finish is written after its number, and merging keeps numbers while sweeping only raises them.
After a crash, the tables may hold records that no milestone allows for. They finished after the snapshot, so they are stored again before any snapshot leaves them out. A sender that was itself rebuilt since the laggard left reads everything.

## Why the rest is open

A laggard could store and acknowledge new entries ahead of its gap. Take `a`, `b` and `c`: `b` dies, `c` acknowledges X beyond its gap, and then `a` dies as `b` returns. Now only `c` has X, and only `b` has what is in the gap.
Neither can lead by Raft's rule, so a leader would have to collect its log from its voters, as in Multi-Paxos. That is another protocol, with its own proof, and the old-disk rules rest on the present one. It was not built.

## Test

`a_replica_that_has_been_away_costs_a_scan_of_what_it_missed_and_not_of_every_key` counts what is read. `no_live_key_is_missed_amid_sweeps_and_kills` now reads this way too, and
`keys_that_were_fetched_early_or_written_just_before_a_crash...` covers the crash. The simulator has no real key store, so it shows nothing here.
`laggard_in_the_majority_stops_writes`, in `regressions/`, is still expected to fail.

## Cost

Up to about 2 KiB in each checkpoint.

## Attack

No key was missed. By reading, the engine keeps a write's number through ingestion, merges and moves, and restarts its count above every table, unless its empty journal is gone, which is already refused as damage.
Real replicas with a log of 1 MiB fetched eight snapshots, from senders that had been restarted, and some rebuilt, and half of the laggards were killed as they came back. Each then had all of up to 2,600 keys.

A history that ignored the flushes between checkpoints passed every test of the key store, and misses keys. `a_laggard_is_sent_every_key_whatever_the_order_of_fetches_flushes_and_crashes` fails on it.
