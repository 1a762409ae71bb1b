# A replaced replica helped two old disks of five to pass for three

**Found by** a model that was checking the proof in [H15](h15-a-newcomer-that-never-came.md). It has been run only in the simulator. It was open in 0.3.0, and the last section closes it.

**How it shows.** Of `a`, `b` and `c`, the first two are copied and `c` is cut off. It is replaced, two more are added, and X is saved. `a` and `b` then reboot on their copies beside `c`, out of reach of the rest. They serve without X.

**Cause.** [The bound on growth](../decisions/bounding-growth.md) assumes that passing for a group of *n* takes *n* lost disks. A replacement need not be stored by the replica that it replaces, so that one's disk is as good as an old one, and is not counted.

**Why it stayed open.** The three have the bytes and the messages of a group that never changed and has had a power cut, which must serve. So only the growth could be refused: a group of three that had ever replaced a dead machine could not pass four.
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

## The fix: giving up 2 only until the operator's word

From cluster version 7, growth is refused after a replacement that may have left such a disk, until `gavel cluster add --removed-disks-erased`. The code is `crates/state/src/growth/replacements.rs`.

**Which removals matter.** Take the latest roster among the disks that pass for an earlier group, and the first newcomer that got its vote afterwards. At least *n* of that group were still voters then, where *n* is the fewest that there have been.
If that newcomer was growth, each of them had stored its name, so each must have gone back, and the old bound holds. If it was a replacement, only a majority need have stored it. Those that had not learn it at the next growth, unless they are removed first.
So the danger is exactly a voter that leaves, after a replacement and before any growth, without having stored the roster. The bound then falls to the largest group of which that majority is a majority: 3 for three, and 5 for five.

| option | why not, or why |
| --- | --- |
| any removal lowers the bound, as in the patch, and the word lifts it | it was the first design. Removing two dead replicas of five and adding two would need the word, although that is safe, and so would growth after moving a healthy replica |
| the leaving replica logs its own acknowledgement | it would acknowledge its removal, and what matters is whether it has stored the latest newcomer's name. Another can be added in between |
| the roster entry says whether the removed replica had stored the last | a roster's encoding is positional, and consensus reads it |
| **the leader logs that a leaving voter has stored the roster** | chosen. A running replica has 2 s of notice, and the leader looks every 25 ms. The directive carries the number of names that the roster has ever had, so one that a newcomer overtakes is ignored. A missed one only asks for the word |

An addition that was ordered before the replacement is called off by the lower bound, as after any removal. The word names no replica, since a roster keeps only the ids of those that it has removed.
Earlier versions recorded none of this, so at the raise a group that has removed anybody is taken for the worst case.

**What it does not close.** A false word gives the loss as before. So would a removed replica that is erased but started again, since an empty disk answers a roll call too: it counts among the lost disks, and the word therefore includes stopping it. A group that grew before the raise is as it was, and so is one that [grew under 0.1.0](../../docs/known-issues/disk-from-a-smaller-group.md): no rule on later growth reaches disks that exist already.

**Tests.** In the simulator, `a_group_that_has_replaced_a_replica_behind_its_back_does_not_grow`, and the two after it, which set two disks back after a false word, with the loss, and after an acknowledgement, without it. On real processes, `growth_needs_the_operators_word_only_if_the_replaced_replica_was_away`.
