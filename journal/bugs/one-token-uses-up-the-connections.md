# One token could use up a node's connections

The security guide admitted this, and a model listing the known bugs counted it as one. In 0.2.0, a worker's token held `--max-connections` idle streams, and a client with its own token could save no job.

## Cause

Places were first come, first served, with an exception only for admins.

## Fix

A secured node has an eighth more places, and 256 at most, which only a token with fewer than four connections may take. The descriptors come from those that are kept for strangers.

Closing the connections of the token that has most would also hit an honest fleet at a full gateway, and cost its workers their leases. Keeping part of the usual places back would lower what a fleet with one token may have today.

## What is left

Four connections serve a program, and not a fleet. Fair shares of the connections or the backlog need quotas, which are a feature. `one_token_fills_a_shared_queue` is marked for that.

## Test

`regressions/run one_token_uses_up_the_connections`.
