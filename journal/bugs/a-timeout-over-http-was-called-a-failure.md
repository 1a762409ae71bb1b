# An at-most-once job that timed out over HTTP was `failed`

Found by a tester, on real processes.

## How it showed

The worker stopped half-way at a refused heartbeat, and called `fail`, as the guide says. The job was `failed` and not `lost`, so a bulk retry ran it again.

## Cause

The worker's report overruled the reason for the stop, which was not kept.

## Fix

In [the table](../decisions/one-table-for-attempts.md), any call but `complete` after the timeout is recorded as that timeout.

## Test

`no_story_breaks_an_invariant` in `crates/state/src/tests/takes/stories.rs`. Version 7's rules break its invariant that a story ends alike on a stream and over HTTP.

## Cost

A `fail` or `snooze` after the timeout gets 409 and not 200. A real failure that is reported late is recorded as a timeout.
