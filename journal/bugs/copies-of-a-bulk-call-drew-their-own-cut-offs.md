# Copies of a bulk call drew their own cut-offs

Found by a model testing the HTTP interface, and by one checking a record of requests under faults.

## How it showed

One `POST /v1/bulk/cancel` with no `page` went to a gateway whose replica died or stalled. The gateway resent it, and jobs that were saved meanwhile were cancelled, even after the answer. A bulk retry ran jobs twice.

## Cause

Each copy without a page drew its own cut-off and id. The gateway added an `Idempotency-Key`, which nothing read.

## Fix

Before anything changes, each copy proposes its first page as a record under a digest of the key and the filter. The log takes one, and all copies go by that (`crates/server/src/api/first_copy.rs`).
The record is a resolution of a key that no job can have, so version 5 applies it as it is, and the fix needs no raise.

Three more of the kind turned up by reading:

- A repeated page with `"limit": 20` changed the *next* 20. What any copy has changed now counts against the limit.
- The cut-off was drawn after waiting for one of the four turns. It is now drawn before.
- A slow copy could hold the cancellation of a job that had started by the time that the answered copy looked. From version 6 on, the copy that finishes logs `EndBulk`, and the state refuses that change's later commands.

## Other designs

- **The gateway asks for a page first.** It does nothing for a caller's own resends.
- **A command that stores the filter and the cut-off in the state, and a check of each change against them.** That was the plan. It waits for the raise, and must forget after so many changes.
  The check would also refuse nothing: a job's serial, the entry in which it failed and an attempt's token never change, so what the search found still holds when it is applied.

## Cost

A first call that has no page, and changes jobs, takes one more commit, and one small record for good. A cancellation takes one more commit at its end.
A copy that reaches a replica of 0.2.0 still draws its own cut-off.

## Tests

`the_copies_of_a_bulk_call_with_no_page_share_its_cut_off_its_limit_and_its_total`, in `crates/cli/tests/e2e/bulk/copies.rs`, and `a_bulk_change_that_has_ended_cancels_nothing_more`, in the state.
