# The commits between 0.3.0 and 0.4.0 are lost

The work after 0.3.0 (f0df193d) was submitted three times, and CI refused it each time. The checkout that held its commits was then replaced. Only the last tree came back, and it is commit e1b754c7.

**So the journal names commits that this repository does not have:** any that is later than f0df193d and earlier than e1b754c7. The names are left as they were written, since they still tell one measured build from another. The figures stand, but those builds cannot be made again.

The designs that lost or were put off had been kept as commits, merged without their changes. Their code is gone, and only these entries describe it:

| design | commit | entry |
| --- | --- | --- |
| the experiments on branches: adopted, and in one round | 16bd7e62, e3b469c5 | [branches](../decisions/branches.md) |
| a stopping replica leaves its mark with its peers | 2f57f7e9 | [the lasting witness](../decisions/a-lasting-witness-by-default.md) |
| a restored cluster retires the old replicas | 32a466e9 | [the standby](../decisions/a-standby.md) |
| four changes to consensus, for one election when a region is lost | ae76f898 | [losing a region](../decisions/losing-a-region.md) |
| threads that nap | feb080c8 and later | [napping](../decisions/napping.md) |
| trials on an overload's control loop | e88cd281 | [busy replicas](../bugs/busy-replicas-starved-their-shards.md) |
| the rig that timed one applier alone | bbe0b14c | [a lean applier](../decisions/lean-applier.md) |

A patch in [`unmerged/`](../unmerged) is part of the tree, and would have survived. Keep a losing design there as well as in a commit.
