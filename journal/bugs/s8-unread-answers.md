# S8: unread answers piled up

## How it showed

A viewer asked 500 times on one connection for an answer of 1 MB, and read none: 1,020 MiB. While fixing that we found that 300 idle streams, each of which had once sent a frame of 4 MB, kept 1,350 MiB.

## Cause

An answer left every allowance when it was handed to the HTTP layer. Streams' own 2 MiB, their buffers and the number of open calls were bounded only one by one.

## Fix

Each connection is charged for its open calls, for their buffers, and for every byte of an answer until it has been written (`crates/server/src/api/access/holdings.rs`). One that holds 64 MiB is refused large single answers. At 1 GiB in all, those that hold most are closed: refusing newcomers instead would let one caller keep all others from an answer.
The replies that a gateway's streams have not read are bounded together in the same way. Retries of failed jobs, which each hold a payload, take turns.

## Test

`answers_that_are_not_read_take_little_memory_and_cost_others_none` and `a_connection_whose_streams_have_grown_large_buffers_is_closed` in `crates/cli/tests/e2e/security/hoarding.rs` failed on the binary from before the fix. `many_streams_that_read_nothing_are_bounded_together_*` in `crates/gateway/src/streams.rs` fails with the bound taken out. The original case now takes 98 MiB.

## Cost

A copy of each single answer, and an allocation for each frame; not measured. tonic never shrinks a stream's buffers, so a process with about a thousand streams that have each carried 1 MiB closes some of their connections, and their SDKs connect again.

## Attack

The original case holds. Open calls were counted at a sixth of their cost, and frames that wait to be read not at all: see [uncounted memory](uncounted-memory.md).
