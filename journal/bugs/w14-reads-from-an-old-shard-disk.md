# W14: a shard on an old disk answered its own reads

## How it showed

The promise check once saw it, for 0.2 s. To reproduce it: add 1 and then 10 to an item, put back the stock shard's disk from between the two, pause the replica, and start the shard. It says that there is 1, for as long as the cluster is out of reach.

## Cause

Only the cluster can tell that a disk is old, and it does so when the shard claims its session. Reads did not wait for that. Go's `Server.Get` and `Scan` were the same. Python has no shards.

## Fix

Reads fail until a session has opened in this run. The stock shard waits a second for that, and then answers 503. `Ledger::inspect` is for audits of a disk as it is.

Programs read a PostgreSQL shard's database directly, so Gavel has no place to hold those reads back.

## Test

`a_shard_on_an_old_disk_answers_no_reads_while_nobody_can_refuse_it` in `crates/cli/tests/e2e/shards.rs`; `nothing_is_read_from_a_disk_that_the_cluster_has_not_accepted` in the ledger's tests; and its twin in `sdk/go/shard/cluster_test.go`.

## Cost

A shard that starts during an outage answers no reads until the outage ends. One that was already running goes on answering.

## Attack

Only the documents were read. A program that reads PostgreSQL directly can see a restored database before any part of Gavel is running, so no change to Gavel can prevent it. [guarantees.md](../../docs/guarantees.md) says so.

The promise check was changed afterwards, because it crashed on the 503's plain text. That change was read, and **the check is as strict as before**: any answer but a 200 was already meant to count as none, and a 200 that is not JSON still raises.
In the check of fences, no answer is not the count 0 that is expected, so a shard that refused for good would fail it.
