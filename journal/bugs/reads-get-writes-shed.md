# A viewer's flood of reads got writes and cancellations shed

## How it showed

On a busy machine, a viewer's four streams read a missing key as fast as they could, for 10 s. At that replica, 18 of another client's 32 writes were `overloaded`, and 1 of 8 runs of `gavel job cancel` failed.
When a client read a failed job of 1 MB again and again, 3 of its own 51 writes were refused.

## Cause

A gateway had one admission queue, which in an overload refuses whatever has waited for 50 ms. An SDK begins a cancellation with a read.
The key store counted a token's reads and writes against one share, so reads could use up that of writes. Without tokens, those are everybody's.

## Fix

Once the queue has stood for 0.25 s, writes get a line of their own, and so do each token's reads (`crates/gateway/src/admission.rs`). Each line is shed by its own waiting time. Reads and writes get equal bytes while both wait.
One line for all reads was tried first: every write got through, and 2 of 8 cancellations failed. Lines from the start let a write pass an earlier read on an idle gateway, which a test of the roles noticed.
The key store counts reads and writes apart.

## Test

`a_flood_of_one_kind_of_call_sheds_no_other_kind_and_no_other_tokens` in `crates/gateway/src/relay/tests.rs` failed before the fix, with 9 of 100 writes passed.
`reads_of_a_large_record_get_no_submission_of_the_same_caller_refused` in `crates/server/src/disk/keys.rs` fails with the two shares joined. In one more run of each flood, no write or cancellation failed.

## Cost

A read looks up its token's line; not measured. Writes that overload a gateway can now lose half of its window to reads. Writes still share one line, whoever sends them, and a flood of reads still sheds those of its own token.

## Attack

The queue was read for calls that are lost, miscounted or never admitted, and none was found. Nor was a fault in the key store's two shares. [Padded reads](padded-reads.md) still got other tokens' reads shed, which is fixed.
