# Nine replicas were offered, and could neither start nor follow the runbooks

A model testing the operator's tools found that the chart and `--check` took nine replicas which then exited, and that a group which had grown to nine was refused `replace` and `restore`.

**Cause.** Founding and restoring allowed seven, growing allowed nine, and a replacement needed a tenth place.

**Fix.** Nine is the limit everywhere. In a full group the command removes the old replica first. A tenth place was rejected: heartbeats and the disk remember what nine members have stored, so one would have lost its guard against being set back. Stopping at seven would have stranded groups that have grown.

**Cost.** If the newcomer [answers at first](refused-replacement-removes-a-replica.md) and then dies, the group stays at eight. The `AddReplica` call still says "remove one first".

**Tests.** `regressions/run chart_offers_a_group_that_cannot_start group_of_nine_follows_the_runbooks`.
