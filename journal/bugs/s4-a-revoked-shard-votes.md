# S4: a gateway voted as a shard whose token was revoked

## How it showed

One frame held the victim's claim, a release of its id, and another token's hopeless claim under the same id. The link then got the victim's work, and its votes counted, after the victim's token had been revoked.

## Cause

A release forgot whose the id was. The earlier claim was granted later, to whoever had the id by then.

## Fix

An id is given to one token, once: a participant's message under an id that is neither in use nor above the last is refused as `unauthenticated`. That does not end the link, since an honest gateway may still be relaying for a participant whose token has just lapsed, and it means that refused participants need not be remembered.
A link whose own token has lapsed now gives up its participants even if it never reads why.

## Test

`a_participants_id_cannot_be_taken_over_by_another_token` in `crates/cli/tests/e2e/security/links.rs` failed on the binary from before the fix. In the original case the transaction now aborts, and the job waits.

## Cost

None.

## Attack

The reuse of ids, releases and lapsed tokens on a link were read, and nothing was found. The original case holds.
