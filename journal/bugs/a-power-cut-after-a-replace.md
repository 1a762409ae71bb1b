# After a power cut just after `replace`, the group waited for the removed replica

**Found by** a model testing the operator's tools, in 13 of 17 cuts.

**Cause.** The commit index reached a disk only with the next write. A roll call includes a replica until some answer knows its removal to be committed, and the command had answered as soon as one replica had applied it.

**Fix.** A replica writes its commit index at once when a roster with a removal commits, and applies that entry only when the write is durable (`ready.rs`). The command and the removed replica's exit both follow from applying.
The report suggested waiting for a majority's disks. One is enough, since a roll call hears every member, and so no message changed.

**Cost.** Applying pauses for one sync at each change of members, once the group has removed one. While replicas of 0.2.0 remain, the command can still take one's word early.

**Tests.** `a_power_cut_as_soon_as_a_removal_is_applied…` in consensus, and `power_cut_after_a_replace_waits_for_the_removed`, which held through 30 cuts.
