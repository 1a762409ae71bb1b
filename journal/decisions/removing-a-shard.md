# Stuck transactions, and removing a shard

[The runbook](../../docs/operating/runbooks/removing-a-shard.md) has the rules.

**The second word stands for the list.** A plain `--force` would also write off what committed after the operator looked. The word is a count and a hash of the parts.
They may be too many for one entry, so the handler lists them beforehand, and the order carries only the shard's last delivery at that time. The state refuses it if a later one is a commit.
From then on the shard counts as quarantined, so nothing more commits, and its parts are written off within the budget for due work.

**A written-off transaction finishes.** Keeping it open would hold its memory for good. So its record has `applied` false and a bit for each such part, and a wait for `applied` ends with that. Its jobs are `lost`, since they would act on rows that do not exist.

**A removal settles no doubt.** The shard may have applied either decision, so it counts like one that has finished its part. An abort of a doubt is refused for the same reason.

**Causes go through the log.** A shard is attached to one replica, an operator may ask any, and an adapter that cannot reach its database has no session at all. So `ReportTrouble` is a unary call, bounded in size, and no rule reads it.

**An actor has a record of its own,** under an id derived from the key. A field in every record would have cost every key bytes, and a new version of the archive.

## What the tests found

- A backup taken while a removal was still due work had undecided transactions on the removed shard. The restore put them in doubt, and a person could commit one, which wrote off a part that was never listed.
  Seed 54 of `in_any_order_no_decision_changes_and_only_listed_parts_are_written_off` showed it. A restore now aborts them, as the lost cluster must have.
- The archive wrote a written-off transaction in one form and read it in another, which stopped every replica. The simulator's first seed and the end-to-end test both showed it.

The simulator does not remove a shard and restore in one seed. Only the state's test above does.
