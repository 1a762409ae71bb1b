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
`the_answer_to_a_commands_second_copy_does_not_speak_for_the_first` fails if a refusal is not changed to `outcome_unknown`.

## Cost

A slow call is accompanied by a request for each endpoint's status every 0.5 s. A retry that was sent twice may be reported as already on record, with `resent`.

A backup and `settle --from` still stay with one replica. So does any command if no other endpoint serves.

## Attack

It brought two bugs, both fixed, and each with a test that failed before.

- With a gateway among the endpoints, a replica that was slow for a second had the copy go there. The gateway takes no call such as `cluster lead`, and its `invalid` ended the command, with exit code 7, though the replica would have answered.
  That answer is now ignored. Test: `a_gateway_that_takes_no_such_command_does_not_end_the_wait_for_a_slow_replica`.
- A retry that was sent twice could be called a duplicate of itself without `resent`. The test of the second copy's answer covers it.

Read, and not run: a second `add`, `replace`, `remove`, `settle` or `revoke` changes nothing, and `trust-disk` is never sent twice. But the first copy can now arrive after the command has succeeded, as it always could after a timeout.
A late `lead` hands over once more. A late `add` or `remove` can undo the opposite order, only if that was given before the newcomer was in the roster.
