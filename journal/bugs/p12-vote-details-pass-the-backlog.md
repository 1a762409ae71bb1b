# P12: votes' details took memory past `--backlog-mib`

## How it showed

Transactions that were admitted in 1.6 MiB grew to 14.4 MiB, against a limit of 8.

## Cause

A vote cannot be refused, and nothing had been set aside for its 4 KiB.

## Fix

4 KiB is set aside for each part until the decision. To make up for that, one shard may hold a third of the backlog, where it was a fifth, and a transaction with several parts on one shard is charged to it once, and not for each.

## Test

`the_longest_details_stay_within_the_backlog`, in `crates/core/src/state/tests/admission.rs`.

## Cost

By calculation, the default backlog holds about 43,000 undecided transactions of two small parts, where it held 440,000, and one shard about 19,000. The peak has 20,000 over 600 shards.

## Attack

The original script holds. The test fails if no room is set aside. `the_default_backlog_takes_the_peak_while_no_shard_votes` admits 20,000 transactions over 600 shards, each with two parts and a job of 1 KiB.
[Results could still pass the backlog](results-pass-the-backlog.md).
