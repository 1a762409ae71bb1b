# Transactions that complete jobs can fill the disks with their parts

Found by a model testing the fixes to the state machine.

## How it shows

Three replicas have disks of 256 MiB, and 1,000 small jobs are running. Each ends with a transaction that has a part of 300 KB for one of three shards, which are down. After about 600, a replica stops with `No space left on device`. The case is `completions_parts_fill_the_disks`.

## The promise

[Operations](../../docs/operating/runbooks/README.md) says that open work is kept from filling the disks' reserve.

## Cause

`look_up` (`crates/core/src/handler/calls.rs:327`) lets a completing transaction be declined only if it has jobs. The limit on attempts allows each 64 KiB of log (`RESULT_BYTES` in `crates/core/src/sequencer.rs`), but parts may have 1 MiB. Undecided parts are in every snapshot too, so soon none fits, and no log can be deleted.

## Control

The same transactions without `completes` are refused after about 100, and no replica stops. Nor does one if the jobs are taken one at a time, or if there is one shard, whose share of the backlog ends first.

## Fix

A completing transaction with over 16 KiB of parts is declined at the same point as one that enqueues jobs. That is outside `apply`, so it holds at cluster version 5 too.
Declining every one that has a part would have been simpler, but ordinary jobs could then start and not finish. Smaller parts fit the room that is kept for the attempt. Nothing stops one attempt from sending many of them in turn, if each aborts.

`transactions_fill_the_disks` shows the same bug with shards that are paused.
