# Ticks from after a restored cluster's start are lost if it was down before the reopening

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run ticks_after_a_restore_are_lost` shows it.

## How it shows

A schedule ticks each second, with `missed` set to `all`. The restored cluster runs closed for 10 s, is down for 8 s, and is reopened. The ticks of its first 10 s then become `lost`, with "this may have run since".

In another run, a restore lost 300,020 ticks, rightly. `gavel cluster doubts` said "0 jobs that were open may have run, and have ended as lost", and nothing of schedules.

## The promise

[Schedules](../../docs/guides/schedules.md#after-a-restore): ticks are lost until the restored cluster starts, and later ones wait for the reopening.

## Cause

`reopen` (`crates/state/src/restoration/reopening.rs:127`) dates the start by taking the log's running time from the present, and the log's time stands still in an outage. `ticks_lost_through` (`crates/state/src/restoration.rs:256`) goes by that date.
It also adds 2 s for clocks, which the guide does not mention. The error is on the safe side: no tick runs twice.

`make_job` (`crates/state/src/schedules.rs:249`) loses a tick without adding to `Restoration::lost_jobs`.

## Control

A cluster that is restored at the same time, and is never down, loses no tick from over 4 s after its start.

## Fix

From cluster version 6, a cluster that was restored with `--now` dates its start at its first batch (`note_restored_start`), and no earlier than the restore. The reopening can only move that date back, as it must if the replicas' clocks were fast.
Lost ticks, and the jobs of a doubt that is settled as committed, now count among the restore's lost jobs.

Without `--now`, the date still waits for the reopening, and no fix is possible. Take a restore at 12:30 that two hours' outage follows, and a restore at 14:30 under clocks that are two hours slow, and are set during a restart.
Their logs are the same, and in the second the lost cluster has run the ticks of 13:00 and 14:00. Leaving out each leap at an election, which was the first plan, would run those twice.

Tests: the case above, `an_outage_before_the_reopening_loses_no_tick_and_the_lost_ones_are_counted`, and `slow_clocks_that_are_set_during_a_restart_before_the_reopening_repeat_no_tick`.
