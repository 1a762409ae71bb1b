# A worker's flood of reports stops its replica from serving

## How it showed

One worker's token sent about 4 GB of endings, for a dispatch that it never had, in 12 s. Its replica failed a third of the writes, and another saved nothing for 6.9 s. The machine was busy. A revocation took 0.8 s.

## Cause

Reports go to the log with no window, and a replica with 128 MiB on their way stops serving.

## Fix

None. Dropping endings of unknown dispatches would not do, since claims and repeated endings are as large. It needs a window for each participant, on the link and in the gateway, which must never hold back a heartbeat. That was not attempted.

## Test

`known_issue_a_workers_reports_cannot_stop_its_replica` in `crates/core/src/handler/tests.rs` is expected to fail.

## Cost

None.
