# A viewer's reads of a large record held up every write

## How it showed

A viewer sent each replica 80,000 reads of a failed job of 1 MB. No replica saved anything for 4.5 to 6 s.

## Cause

Every read went to the key store at once, and a submission's look-up waited behind them all.

## Fix

Only 512 reads are with the key store at a time. The rest wait in the handler, which forgets them if their callers leave.
Reads still wait for each other, and a cancellation begins with one. A token that may submit [did the same harm](repeated-keys-hold-up-writes.md) by repeating the job's key.

## Test

`a_submissions_look_up_waits_behind_few_reads_and_every_read_has_its_turn` in `crates/core/src/handler/tests.rs` failed with the limit taken out. In the first case, the longest gap is now 0.16 s.

## Cost

A burst of reads takes a step of the core for each 512; not measured.
