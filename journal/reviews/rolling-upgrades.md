# Review of rolling upgrades

A model that did not write them followed the guide on real processes, from 0.1.0 to this build, on to the stand-in for the next, and through the raise and the old binary's refusal.
It also tried kills during a proposal, adding and replacing members, old and empty disks, mixed founders and restores. This entry is made from its logs, of which only the ends were read. Those show no fault.

## The outside check's `rolling` scenario

| seed | binaries | result |
| --- | --- | --- |
| 8301 standalone, 8302 embedded | a stand-in that had been built from an older commit | **failed.** Neither build could decode the other's snapshots, so each replica set its data aside, and nothing was saved after the roll back |
| 8301 standalone | both from 991f221d | no broken promise, and all 51 forgeries were caught |

The first stand-in lacked a message that was added at 6caf69c2, and stored types changed just before that, with no new version. Between releases, the fixtures of format 5 forbid such a change.
But it shows what one would cost: a snapshot that passes its checksum and does not decode is taken for damage. Refusing to start would be safer.

## A race in a refusal

`test_nothing_is_raised_while_a_member_is_down` failed twice. Nothing was raised, but the refusal did not name the replica that was down: the one that was asked had not yet missed it, and the proposal lapsed.
A lapsed proposal now looks again at who is absent. The test is unchanged.
