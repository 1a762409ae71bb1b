# Ticks from after a restored cluster's start are lost if it was down before the reopening

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run ticks_after_a_restore_are_lost` shows it.

## How it shows

A schedule ticks each second, with `missed` set to `all`. The restored cluster runs closed for 10 s, is down for 8 s, and is reopened. The ticks of its first 10 s then become `lost`, with "this may have run since".

In another run, a restore lost 300,020 ticks, rightly. `gavel cluster doubts` said "0 jobs that were open may have run, and have ended as lost", and nothing of schedules.

## The promise

[Schedules](../../docs/schedules.md#after-a-restore): ticks are lost until the restored cluster starts, and later ones wait for the reopening.

## Cause

`reopen` (`crates/state/src/restoration/reopening.rs:127`) dates the start by taking the log's running time from the present, and the log's time stands still in an outage. `ticks_lost_through` (`crates/state/src/restoration.rs:256`) goes by that date.
It also adds 2 s for clocks, which the guide does not mention. The error is on the safe side: no tick runs twice.

`make_job` (`crates/state/src/schedules.rs:249`) loses a tick without adding to `Restoration::lost_jobs`.

## Control

A cluster that is restored at the same time, and is never down, loses no tick from over 4 s after its start.
