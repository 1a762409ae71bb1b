# Repeating the key of a large record held up every write

## How it showed

A client's token submitted small jobs under the keys of 64 failed jobs of 1 MB. Another client's longest gap was 2.6 s. With those keys as the jobs of transactions, it got nothing through in 5 s.

## Cause

Each look-up read a whole record, or 64 of them, and every other submission waited for the same thread. Only [reads](reads-hold-up-writes.md) were limited.

## Fix

A record's size is not known until it has been read, so the key store counts afterwards. It works in rounds, each of all that was waiting, and declines a token's look-ups once it has read 32 MiB for it in that round (`crates/server/src/disk/keys.rs`).
Their calls are refused, and not put off: a call that is not saved holds its gateway's window for everybody. A transaction's look-up now stops at the first job key that is taken.

## Test

`a_token_that_repeats_the_key_of_a_large_record_has_only_its_share_of_the_key_store` in `crates/cli/tests/e2e/security/links.rs` fails with the share taken out.
The longest gaps are now 0.10 and 0.24 s. In the second case 4 of the other client's 63 jobs were shed, with the flood, from their gateway's queue.

## Cost

Callers that share a token, or a cluster without tokens, share the 32 MiB, and get `overloaded` beyond it. Only records are counted, and not the rest of the blocks that hold them.

## Attack

Reads used up the share of the same token's writes, [which is fixed](reads-get-writes-shed.md).
