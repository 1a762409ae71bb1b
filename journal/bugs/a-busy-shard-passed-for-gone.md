# A healthy PostgreSQL shard passed for gone

## How it showed

By reading [the fix for X4](x4-a-dead-shard-holds-up-others.md), and then in a test. One function waited for a lock past its vote timeout, on a shard with no other work.
From 5 s later until that function returned, no transaction that named this shard and another was taken, though the shard could have run them.

## Cause

The cluster takes a shard to be gone if it does not answer the abort. The adapter answers an abort only when the part's function has returned.

## Fix

It sends a report with no answers at once, if a decision has to wait for a function. The [protocol](../../docs/reference/protocol/shards.md) asks that of any shard that works out of order.
The SDKs' shards run one step at a time, so one that is stuck in a step really cannot serve.

## Test

`a_function_that_outlasts_its_vote_timeout_does_not_make_the_shard_pass_for_gone`, in `crates/cli/tests/e2e/postgres/calls.rs`, failed before the fix.

## Cost

One more small report for each message that brings such a decision.
