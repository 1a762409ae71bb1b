# A test killed a restored cluster's newcomer before it had its vote

## How it showed

`a_survivor_gives_a_backup_and_cannot_rejoin_the_restored_cluster` failed once in 13 runs. Its last transaction was refused with `recovering`, since the cluster "waits for its other replicas".

## Cause

The test is wrong. A restored cluster takes no new work until every replica has joined, which is a [known issue](../../docs/reference/limits.md#after-a-reboot). The test waited only until each served and held the same state, and then put one back on its old disk, for good.
In the failed run that was 30 ms after it began to serve. A newcomer's vote comes a little later, and now also waits for a heartbeat from it.

## Fix

The test first waits until every member votes. Its assertions and limits are the same. The known issue now says that starting once is not quite enough.

## Test

It then passed 12 times of 12, which says little by itself. The refusal is given only while a planned newcomer is joining, and the wait rules that out.

## Cost

None.
