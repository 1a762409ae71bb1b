# A restarted replica obeyed a revoked token

Found by a model testing the guards.

## How it showed

During a plain rolling restart, an admin's token that every replica had refused paused queues and put schedules.

## Cause

A token was judged once, on arrival, by what that replica had applied. After a start that is only the snapshot. And it served once it trailed by under 0.5 s of the log's time, which can be any amount of work.

## Fix

- **Orders.** `Service::order` takes the caller, so no kind can leave it out. From version 6 on the order carries the token's id, and is refused as it is applied. At version 5 the token is checked again behind a barrier, as it is for retries, dismissals and bulk changes.
- **The start.** The replica reads the revocations in its unapplied log. Those tokens get `recovering` on every route until it has applied that far, since the entry may never have been committed.
- **Serving.** A process serves for the first time only once it has reached the time that its leader had. That covers a revocation which was made while it was down.

The plan was to take *no* token's calls until the log had been applied. But a replica with no majority applies nothing, and that is just when an admin needs its status, a backup and `trust-disk`.

## Cost

One pass over the unapplied log's commands at each start. At version 5, one more commit for each order that has a token.

## Tests

`a_restarted_replica_takes_no_token_that_its_log_revokes_although_it_cannot_apply_that_yet`, in `crates/cli/tests/e2e/security/lapsing.rs`, and
`an_order_that_follows_its_tokens_revocation_does_nothing_and_is_foreseen_to`, in the state.
