# A worker's programs were refused at the limit on streams

**What happened.** In the first whole run of `crowd_at_the_limit`, 233 sound jobs failed for good with attempts to spare. Their workers had been let in before the crowd came.

**Cause.** Each ran `gavel txn submit --completes`, which opens a stream of its own. That named no cluster, so full replicas took it for a newcomer and answered `too_large`.
The command takes that code to mean that the transaction can never succeed, and gives the job up.

**Fix.** `gavel worker` now passes on the ID from its own `Welcome`, as `GAVEL_CLUSTER`. The command and the Go and Python SDKs read that. A worker's slots bound how many streams this adds.

Making the refusal an ordinary failure would only have used up the attempts more slowly, since the limit can last for good.

**Test.** `a_program_can_call_the_cluster_when_newcomers_are_refused` failed with that error before the fix.
