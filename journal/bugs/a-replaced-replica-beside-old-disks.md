# A replaced replica helped two old disks of five to pass for three

**Found by** a model that was checking the proof in [H15](h15-a-newcomer-that-never-came.md). It is open, and has been run only in the simulator.

**How it shows.** Of `a`, `b` and `c`, the first two are copied and `c` is cut off. It is replaced, two more are added, and X is saved. `a` and `b` then reboot on their copies beside `c`, out of reach of the rest. They serve without X.

**Cause.** [The bound on growth](../decisions/bounding-growth.md) assumes that passing for a group of *n* takes *n* lost disks. A replacement need not be stored by the replica that it replaces, so that one's disk is as good as an old one, and is not counted.

**Why it is open.** The three have the bytes and the messages of a group that never changed and has had a power cut, which must serve. So only the growth could be refused: a group of three that had ever replaced a dead machine could not pass four.
The cluster cannot tell a machine that is destroyed from one that is away, so that would send every such group through a backup and a restore. It was not built. The guide already says to erase a removed replica's disk, which closes this.

**Test.** `known_issue_two_old_disks_of_five_pass_for_three_beside_a_replaced_replica`.
