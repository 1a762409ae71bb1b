# X2: what a restore cannot know

*Partly superseded:* see [what a restore does now](../decisions/closed-after-a-restore.md).

## How it showed

After a restore, a key with no time in it runs again if it is resent. A transaction that was answered `committed` can end as aborted. A majority of the old replicas can go on serving.

## Cause

A restore is for when a majority is gone, and with it the only record of what came after the backup. Each of the three is a pair of histories that look the same to everybody who is left, and need different answers.

**A key with no time.** In one history, job `order-1` is submitted after the backup, runs, and its answer is lost. Its worker keeps nothing on disk, and restarts. In the other, the request is lost on its way.
Then the cluster is lost and restored, and the client resends the same bytes. The backup, the shards, the workers and the request are identical. To run the job is a second effect in the first history; to refuse it
refuses a key that was never used, and by the same argument every untimed key, for ever. A timed key escapes only because it carries the evidence.
So does a caller that stays up, and that part is fixed.

**`committed`, and then aborted.** In one history, every shard votes yes, the cluster commits and tells the client, and is lost before any shard hears. In the other, the last vote is too late, and the client is told `aborted`.
Every shard holds the same prepared part in both. So the restore decides neither: the transaction is in doubt, and only a person, who can ask the client, settles it. A wrong verdict cannot be noticed, since nothing is left to check it against.

**An old majority.** Old replicas that can reach each other, and nobody who knows of the restore, see just what they would see if the others had crashed. There they are promised to serve. They stop counting
as soon as they meet anything new: a shard or worker that has seen the restored cluster's epoch rejects theirs, and the new replicas refuse their links.

## Fix

**A caller that stays up.** Each `Welcome` names the cluster's *lineage*, which only a restore changes, and each call carries one. A replica of another lineage answers from its records as usual, but gives `key_expired`
for a key that it does not know, and so enqueues none of a transaction's jobs either. An SDK keeps a key to the lineage of its first try with an unknown outcome. It does so after the call has ended too, since a restore
usually outlasts a deadline, and the error says to try again. A try that was refused binds nothing. A gateway keeps its own copies of a call to one lineage, whoever the caller is.

Keys that were answered are not kept: that would be every key, for good. To keep a whole client to its first lineage would refuse all its untimed keys until it was restarted, and then protect none.

**The rest.** No fix is possible within the three arguments. Each would take a record that outlives the majority: shards and workers that keep every key for good, an answer only after the shards have applied the decision, or a lease from an authority outside the group.
The second is there for those who want it: wait for `applied`.

## Test

`sdk/conformance/test_lineage.py` takes every SDK through a restore. `a_call_in_doubt_is_not_sent_on_to_a_restored_cluster` and `a_client_is_welcomed_again_by_a_home_of_another_lineage` are the gateway's.
Each failed without its part of the fix. `untimed_key_runs_again_after_a_restore`, in `regressions/`, uses HTTP, and is expected to fail.

## Cost

Three bytes in each call, or eight after a restore, and a look-up in the SDK. A client holds up to 131,072 keys that have been in doubt. Such a key is refused after a restore even if it never ran,
and so is a job with the same key as such a transaction.

## Attack

Read. The three arguments stand. The second is impossible only while `committed` is answered before any shard has stored the decision.

**The lineage** was run through two restores from one backup, with embedded gateways and every SDK. A call that was waiting across either got `key_expired`, as did a cancellation of the first one's key. A call made during the outage, one tried again after `no_quorum`,
and an idle client's new key were all taken. A key that had been answered with its state so far was taken again, as the limits say.

An idle client whose stream has died silently sends its next key under the old lineage, and gets `key_expired` although the key is new, and timed. Its next call works. That is kept, since the client cannot tell
that the old cluster did not take it, and is now among the limits.

Read: with no restore every replica's lineage is 1, a gateway welcomes only while it has a home, and a replica serves only once it has applied its leader's first entry. So no key is refused without a restore.

## A second attack

**What we ship.** `gavel txn` and `gavel job` submit and cancel through the SDK, as the example's shop does, and the console resends nothing. But `gavel job retry` sends [a second copy](a-command-stays-with-a-stalled-replica.md) by itself, under a key with no time.
With its first copy unanswered across a restore, it ran the job again. A command now sends no copy to another lineage, which the status names.

**Other callers over HTTP and unary gRPC.** One witness was left: a standalone gateway that outlives the restore. It cannot know which of its answers arrived, so it notes every submission that was not refused, by a 64-bit digest of its key,
and sends a repeat under the first one's lineage (`crates/server/src/gateway/recent_keys.rs`). The restored cluster's keys do not crowd out the lost one's.

`neither_a_gateway_nor_a_command_that_outlives_a_restore_has_an_untimed_key_run_again` failed with either fix switched off. The promise check's `restore` holds through standalone gateways, with seed 4801.

It costs a look-up and an insertion for each such submission, and at most 131,072 digests for each lineage. A key that the lost cluster saved and never ran is now refused at that gateway, as a timed one is everywhere.

**No more is possible for the rest.** The first argument above needs only that everything which saw the key is gone: the replicas, and the gateway, which may be embedded, restarted, or cut off for good. The new cluster cannot wait for every old gateway, since it cannot know that one is alive.
Gateways that did survive could pass their notes to each other, which would cover a caller that changes gateways. That was not built: it narrows the gap for the last seconds before the loss, and cannot close it.

## A third attack

The gateway's notes were run on real processes, through two restores from one backup. The gateway was frozen across each, with 100 calls waiting, and their repeats were sent while it was frozen.
The first copies got `outcome_unknown`, the repeats `no_quorum`, and every later one `key_expired`. Keys in the backup were duplicates. No key was refused after a mere crash of every replica, before or after a restore, though only six of those 150 had been in doubt.

The table alone, optimised and on a busy machine, took 0.2 to 0.3 µs for a submission. It holds its lock for 4 to 20 ms at the worst, when it turns over. After five lineages of a million keys each it held 451,008 digests.
So it grows with every restore that a gateway outlives, by a few megabytes, and no caller can add to that.

Read: a caller that hangs up before it is refused is noted too, even with no token, and so can crowd out others' keys. The limits allow that.
