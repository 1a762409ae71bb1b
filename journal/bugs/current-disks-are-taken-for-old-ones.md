# Going back to the current disks, as the runbook says, leaves every replica recovering

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run current_disks_are_taken_for_old_ones` shows it.

## How it shows

Three replicas reboot, and start on old copies of their directories. A shard is quarantined with "the cluster has lost work". Every replica is then stopped, and started on its current directory.
All three stay `recovering`, with "this replica's disk is empty, damaged or older than it was". `trust-disk` is refused without `--accept-data-loss`, though with it nothing is lost. A group of one does the same.

## The promise

[The runbook](../../docs/operating/runbooks/shard-ahead.md) works as printed.

## Cause

The run on the old disk leaves its mark in the witness, and the current disk's log does not pass through that mark. `judge` (`crates/storage/src/recovery.rs:132`) calls such a disk stale, and line 118 records that on it, so deleting the witness afterwards changes nothing.
That verdict is the safe one. The runbook lacks the step that prevents it.

## Control

If the witnesses are deleted before that start, as by a reboot, the cluster serves within a second or two, and has the transaction.

## Fix

The runbook has that step, and the case follows it. The witness must go on objecting to any disk that lacks its mark, since work that was acknowledged on the old disks really is given up.
