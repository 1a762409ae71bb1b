# H12: a paused gateway made its home refuse everybody's large answers

## How it showed

4,400 calls waited on a gateway that was then paused, and their job ended with 64 KiB. At its home, 30 of 30 reads of another job got `outcome_unknown`.

## Cause

All links shared one allowance, first come, first served. The answers that a link had not read could not be freed even by closing it, since they sat in a channel that only its reader emptied.

## Fix

A link may hold only as much of the allowance as is still free, and 1 MiB in any case (`crates/server/src/unread.rs`). Its replies wait in a queue that closing empties. A silent link is not closed for that alone, so the status still shows its gateway as silent.

## Test

`a_link_that_leaves_large_answers_unread_costs_others_none` in `crates/cli/tests/e2e/security/links.rs` failed on the binary from before the fix. In the original case, 0 of 30 reads fail.

## Cost

One link can have 128 MiB of large answers unread, where it could have 256. Answers count as large from 768 bytes, where it was 4 KiB.

## Attack

`crates/server/src/unread.rs` was read, and nothing was found. The original case holds.
