# S7: a viewer kept every shard and worker from attaching

## How it showed

A viewer sent 131,072 empty reports under as many ids. No shard or worker could then attach.

## Cause

The gateway gave each id a place before anybody had checked the role, and when full it ended the newcomer's stream.

## Fix

The gateway refuses a participant's message unless the caller is a shard or a worker. When it is full, it ends the stream that has most participants. Messages that wait for the link are counted with their overhead.

## Test

`no_stream_keeps_a_worker_from_attaching_by_naming_many_participants` in `crates/cli/tests/e2e/security/hoarding.rs` failed on the binary from before the fix. The original case holds.

## Cost

A gateway takes 32,768 participants, where it took 131,072.

## Attack

The original case holds. The code was read, and nothing was found.
