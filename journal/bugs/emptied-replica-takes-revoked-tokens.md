# An emptied replica took revoked tokens

The security guide admitted this, and a model listing the known bugs counted it as one. In 0.2.0, a replica that had refused a token, lost its disk and started again answered that token with 200, and obeyed its `trust-disk --accept-data-loss`.

## Cause

Revocations are in the log, and a replica that lacked the log took its empty list for the truth.

## Fix

A replica that starts on a disk known to be empty or old has *amnesia*. It refuses lists, metrics and operators' calls as `recovering`. All else but its status already waits until it has caught up.

Ending that only on catching up would break the runbooks, since `trust-disk` is for when it cannot. So there are three more ways:

| | for |
| --- | --- |
| replicas' bulletins say how many revocations each knows, and list them while another knows fewer. One from a replica with no amnesia ends it | a survivor with no majority |
| so do bulletins from every other member | a group of one, or one whose every disk is old. Nobody knows better |
| a token that was made after the start is taken at once, so tokens now say when they were made | the last replica, on an old disk |

A first draft passed on only applied revocations. But a survivor that has restarted may hold one that it cannot apply without a majority, so those are passed on too.
The bulletins also tell a replica that merely lags, within a second. Release 0.2.0 ignores the new fields, and sends none, so beside it amnesia lasts until the replica has caught up.

## Cost

Such a replica has no metrics or console for its first second, or while it is alone. `trust-disk` and `backup --replica` wait for that second.

## What is left

A replica that has been cut off since before the revocation cannot know of it, and to refuse everybody there would take away the last copy's backup. A restore still forgets. An authority whose clock is fast makes tokens that look newer than they are, by that much.

## Test

`regressions/run emptied_replica_takes_a_revoked_token`, and `an_emptied_replica_obeys_no_revoked_token_and_a_good_one_once_any_other_has_told_it_which_is_which`.
`when_every_disk_is_behind_its_witness_an_old_token_can_still_have_them_trusted` keeps the runbook working.
