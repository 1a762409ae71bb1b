# An election beside a hung disk took 3 s

Open.

## How it showed

In seed 3008000588, a restored group of three is healed at 8 s, and one replica's log hangs. Two replicas stand for election at once, the hung one among them. The next campaign comes at 11.2 s, and wins.
New work is then saved in time, but four open transactions have not finished 5 s after the heal.

## Cause

Not traced. The wait may be the one that allows a campaign for slow disks.

## Fix

None has been tried.

## Test

`known_issue_an_election_beside_a_hung_disk_leaves_transactions_late`, which runs that seed and is expected to fail.
