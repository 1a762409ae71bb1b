# A job that waits for room on the disks is said to wait for a worker

Found by a model testing the fixes to the state machine.

## How it shows

On a disk of 180 MiB, 1,280 jobs of one queue run. Another queue's job then waits beside an idle worker. Its `wait_reason` is `worker`, and its history says "Waiting for a worker with a free slot". The status says "taking writes", and the log has no warning. The case is `job_held_back_by_disks_blames_workers`.

## The promise

[Jobs](../../docs/guides/jobs.md#why-a-job-waits) says that `wait_reason` tells why a job waits, and that `worker` means for a free slot.

## Cause

4f556cba added the limit (`crates/state/src/attempt_limit.rs`), but `crates/state/src/jobs.rs` gives a ready job `Awaited::FreeSlot` without asking `is_at_attempt_limit`. `crates/server/src/api/monitor/disks.rs` logs only when the limit is zero.

## Control

The job runs once the disk is grown.

## Fix

Its `wait_reason` is now `limit`, and its history names the disks. A reason of its own would have needed a change to every SDK. The status and the log still say nothing until the limit is zero.
