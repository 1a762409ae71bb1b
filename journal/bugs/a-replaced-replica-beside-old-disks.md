# A replaced replica helped two old disks of five to pass for three

**Found by** a model that was checking the proof in [H15](h15-a-newcomer-that-never-came.md). It is open, and has been run only in the simulator.

**How it shows.** Of `a`, `b` and `c`, the first two are copied and `c` is cut off. It is replaced, two more are added, and X is saved. `a` and `b` then reboot on their copies beside `c`, out of reach of the rest. They serve without X.

**Cause.** [The bound on growth](../decisions/bounding-growth.md) assumes that passing for a group of *n* takes *n* lost disks. A replacement need not be stored by the replica that it replaces, so that one's disk is as good as an old one, and is not counted.

**Why it is open.** The three have the bytes and the messages of a group that never changed and has had a power cut, which must serve. So only the growth could be refused: a group of three that had ever replaced a dead machine could not pass four.
The cluster cannot tell a machine that is destroyed from one that is away, so that would send every such group through a backup and a restore. The guide already says to erase a removed replica's disk, which closes this.

## No design keeps all of these

1. A dead replica of three can be replaced.
2. The group can then grow to five.
3. A group resumes by itself after a power cut, however long, once all of it is back.
4. Saved work survives two old disks of five.

Take two runs that are the same until the copies are made. In the first, all three then lose power. By 3, they serve when they return.
In the second, `c` loses power, and is sent nothing more. By 1 and 2 the others can do without it, so the group becomes five, and X is saved. Then `a` and `b` go back to their copies, and return with `c`, at the same time as in the first run.
Each has the same disk, clock and messages as there, so they serve, without X. Nothing that is written after the copies can help, since none of it is left on these three.

| other evidence | why it fails |
| --- | --- |
| the names in `--peers` | they go back with the machine, and [a name that was never added](../decisions/bounding-growth.md) broke 3 |
| an expiry for a roll call, which growth would wait out | it breaks 3 for a longer outage |
| shards' epochs | no shard need have heard a later one, or be in reach |
| `--lasting-witness` | it does close this, unless it goes back too, but needs a second device |

## The attempt: giving up 2

`journal/unmerged/no-growth-after-a-removal.patch` takes a group that has removed anybody for no larger than its majority, since that is the fewest that can know of the removal.
The marked scenario then cannot be staged, nor can one other that grows after a replacement. The other 21 on membership pass, as do 200 seeds that change the group, with 231 additions in place of 255.

It is not merged. It takes away what the guide promises, for good, from every group that has ever swapped a machine, and they would need an outage to grow. Sparing groups whose old replica had heard of its successor would not help those that replaced a dead one.
The loss needs four faults at once: two machines set back to copies from before the replacement, a removed one that was never erased, and a partition around just those three.
A middle way was not built: `cluster add` could demand the operator's word that removed disks are erased.

**Test.** `known_issue_two_old_disks_of_five_pass_for_three_beside_a_replaced_replica`.
