# A command waited for a stalled replica until its timeout

## How it showed

In the promise check's `job_is_retried_by_many_hands`, on 85956c9. Two of 20 runs of `gavel job retry` took their whole 40 s and exited with 7, though a new leader served after 0.3 s.

## Cause

The commands that do not use the SDK's stream chose the leader once, and made one call to it.

## Fix

While that call is unanswered, the command looks for the best replica twice a second, and sends a copy if that is now another (`crates/cli/src/client/hedge.rs`). The first is kept, since its replica may only be busy.
All these calls are safe to repeat. While another copy of a write may take effect, a refusal becomes `outcome_unknown`, as it does in a gateway.

## Test

`a_command_whose_leader_stalls_after_the_survey_goes_to_the_next` stops the leader between the survey and the call, for a write and for a read. It fails with the copies switched off.
No test covers the change of a refusal to `outcome_unknown`, and nobody else has tried to break this fix.

## Cost

A slow call is accompanied by a request for each endpoint's status every 0.5 s. A retry that was sent twice may be reported as already on record.

A backup and `settle --from` still stay with one replica. So does any command if no other endpoint serves.
