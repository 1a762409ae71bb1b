# Bounding a group's growth

## The problem

Old disks that are all of an earlier group cannot tell that it has grown. `two_old_disks_of_five_pass_for_three` lost an acknowledged job with nothing but `cluster add`, beside a third disk that had only been away.
[The earlier fix](../bugs/l2-a-disk-from-a-smaller-group.md) made a roll call wait for every name in `--peers`. That rested on operators' lists, and a name that was never added kept a whole cluster down after a power cut.

## Two rules

1. A newcomer that enlarges the group gets its vote only when every voter has stored the latest roster. Any disk of the earlier group that has not gone back then names the newcomer, so passing for a group of *n* takes all *n* disks.
2. A group has at most 2*n* - 1 voters, where *n* is the fewest that it has had. So those *n* disks are a majority.

A prototype ran 400 random schedules for each growth. Rule 1 took 3 to 5 from 8 losses to 0, and 5 to 9 from 1 to 0. It did nothing for 1 to 3 (70) or 3 to 7 (36), which rule 2 refuses.
In the simulator, seed 34 fails without rule 1, and a scenario of 3 to 7 without rule 2. Seed 11 never resumes if a roll call still waits for a listed stranger.

| question | choice | why |
| --- | --- | --- |
| where the bound is kept | in the state, not the roster | rosters in format 4 logs keep their encoding, and only orders and the steward need it |
| 2*n* would be safe too, and allows 1 to 2 | 2*n* - 1 | an operator on the way to three would be stranded at two, which is worse than one |
| `replace` | exempt, in a group of one too | dead machines must be replaceable, and a group of one has no minority to protect. It is exempt only while the old replica is a voter that is staying: replacing one that has gone, or one replica twice, is growth |
| `add` while a voter is down | refused, and the command retries | a saved order would leave a member that every roll call waits for, and invite removing the dead voter, which lowers the bound |
| a removal lowers the bound under a pending `add` | the addition is called off | it could otherwise never finish |
| a restore | starts afresh, from its planned size | its first disk names every planned replica, and older disks are of another lineage |

## Format 4

It recorded no smallest size. If nobody was ever removed, the founders are the subset of the members whose names hash to the lineage, or a restore's planned replicas, so the bound is exact.
Otherwise there is no telling, and the group may keep its size but not pass it. Taking its size at the upgrade for its smallest was the alternative. That lets a group that once dropped to two go to five, where two old disks are a minority.

No rule made now can help a group that has already grown too far. Its old disks open, and have the bytes of a group that never grew. So a disk from format 4 still waits for the names in `--peers`, until it has once been confirmed.
With that planted out, seed 5 loses work: the simulator writes logs that grew from one to three or five, and sets a disk back. **The checks for forks stay too,** since such a disk can still serve alone if its list is old, and a replacement takes a group of one through two voters.

## Cost

Going from one replica to three takes a backup and a restore. The original script's set-up, two additions while a voter is dead, is now refused. No sound design could allow it: the two old disks and the one that was away would have the bytes of a group that never grew.
The project's copy starts that voter for each addition that is refused without it.
