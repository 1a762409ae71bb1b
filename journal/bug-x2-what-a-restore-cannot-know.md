# X2: what a restore cannot know

## How it showed

After a restore, a key with no time in it runs again if it is resent. A transaction that was answered `committed` can end as aborted. A majority of the old replicas can go on serving.

## Cause

A restore is for when a majority is gone, and with it the only record of what came after the backup. Each of the three is a pair of histories that look the same to everybody who is left, and need different answers.

**A key with no time.** In one history, job `order-1` is submitted after the backup, runs, and its answer is lost. Its worker keeps nothing on disk, and restarts. In the other, the request is lost on its way.
Then the cluster is lost and restored, and the client resends the same bytes. The backup, the shards, the workers and the request are identical. To run the job is a second effect in the first history; to refuse it
refuses a key that was never used, and by the same argument every untimed key, for ever. A timed key escapes only because it carries the evidence.
A caller that stays up could bring evidence too, by remembering which cluster it first asked. That would spare an SDK's own retries across a restore, and no request from a new process or over HTTP. It needs a change to the protocol, and was not tried.

**`committed`, and then aborted.** In one history, every shard votes yes, the cluster commits and tells the client, and is lost before any shard hears. In the other, the last vote is too late, and the client is told `aborted`.
Every shard holds the same prepared part in both. So the restore decides neither: the transaction is in doubt, and only a person, who can ask the client, settles it. A wrong verdict cannot be noticed, since nothing is left to check it against.

**An old majority.** Old replicas that can reach each other, and nobody who knows of the restore, see just what they would see if the others had crashed. There they are promised to serve. They stop counting
as soon as they meet anything new: a shard or worker that has seen the restored cluster's epoch rejects theirs, and the new replicas refuse their links.

## Fix

None is possible within these. Each would take a record that outlives the majority: shards and workers that keep every key for good, an answer only after the shards have applied the decision, or a lease from an authority outside the group.
The second is there for those who want it: wait for `applied`.

## Test

`untimed_key_runs_again_after_a_restore`, in `regressions/`, is expected to fail.

## Cost

None.

## Attack

Read. The three arguments stand. The second is impossible only while `committed` is answered before any shard has stored the decision.
