# Replicas of two histories served as one group

**Found by** a tester, following a lead about old disks.

**How it showed.** Two replicas of three came back on old disks, and were trusted. The third then booted on its sound disk, and the status said "3 of 3". It answered from its own history for good. Two new transactions were `committed` and `applied`, yet one shard had neither. With no epoch in common, the sound replicas could exit instead.

**Cause.** Raft matches logs by epoch and index. Old disks go on with the next epoch, which the lost history had used too.

**Fix.** Each heartbeat has an excerpt of its sender's history, and nothing else is taken from a peer until that has been compared: see [the decision](../decisions/naming-histories.md). A foreign peer looks like an empty disk that is out of touch. A replica that is left without a majority writes the file `another-history`, and raises its version mark so that 0.4.0 refuses the directory.

**Tests.** The simulator's `forks`, which catch two planted bugs, and `replica_of_another_history`.

**Cost.** Some tens of bytes in each heartbeat. A replica that has missed 1,024 leaders must be erased before it rejoins.

**What is left.** A peer on 0.4.0 sends no excerpt, and must be let in for a rolling upgrade. It is caught only if both have committed one index in different epochs, and otherwise once it is upgraded.
