# Naming histories

**The problem.** After a majority has run on old disks, epochs, indexes and the lineage all repeat. Replicas, chains of backups and the standby each had a test of their own, and each [mixed](../bugs/replicas-of-two-histories-served-as-one-group.md) [two histories](../bugs/a-chain-and-a-standby-mixed-two-histories.md).

**The choice.** A *reign* is an epoch with an id: a hash of the epoch, its leader's name, the time of its first batch and, from cluster version 8, a random number. Every release has stored the first three for its last 1,024 epochs, so nothing waits for the raise. One history continues another if both list the same openings and ids as far as the earlier goes. With no named reign in common the answer is "unproved", which every caller refuses.

The simulator forks 40 histories, runs both sides, and compares the answer for every pair of prefixes with the logs themselves.

None of the options below was built. They were rejected by argument.

| question | chosen | rejected |
| --- | --- | --- |
| where the number is | the leader's first batch | the opening entry: the Raft library writes that, and 0.4.0's logs would have no ids |
| what a replica compares | its log, with the entries that it does not know to be committed | its applied state: Raft could match an unapplied tail by position, and a state lags after a start |
| when | in every heartbeat, good for a second | once for each connection: a peer that is cut off can follow other disks without a restart |
| what is sent | the reigns from the last committed one on, and a digest of 512 before | all 1,024, which are far larger than a heartbeat; or a chained hash, which 0.4.0's snapshots cannot give |
| who decides | the one that is further on, who tells the other | both alone: the laggard cannot tell |
| a foreign peer in a roll call | it answers, as an empty disk | it is absent: then two sound replicas could not boot beside one wrong disk |
| who stays out | whoever is left without a majority | whoever has the shorter log: length says nothing of which is right |
| the foreign disk | is kept until a person acts | is rebuilt: it may be the only copy of lost work |

**A wrong guess.** The first excerpt had the last four reigns, to show up a replica that 0.4.0 had already let in. A rolling upgrade can take that many elections, so the digest replaced them.

**What it does not tell.** Two copies of a whole cluster that are resumed from images of memory, within one reign. Before version 8, two leaders of one name and epoch that begin in the same millisecond.
