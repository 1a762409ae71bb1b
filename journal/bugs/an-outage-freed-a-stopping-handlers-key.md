# An outage freed the key of a handler that was still stopping

Found by two testers, one from the code and one from a record of requests.

## How it showed

A cancelled handler kept sending heartbeats while two of three replicas paused for 5 s. As they woke, the key's next job started.

## Cause

A lingering attempt's deadline was in the log's time, which runs on through an outage.

## Fix

Every deadline of [the table](../decisions/one-table-for-attempts.md) counts time served, and leaves 4 s after an outage. A retry that waits for its own earlier handler looks again when its timer fires.

## Test

`no_story_breaks_an_invariant` in `crates/state/src/tests/takes/stories.rs`. Version 7's rules break its invariant that an outage changes no outcome.

## Cost

None.
