# Changing the group

**The problem.** A dead machine could only come back under its own name, and a cluster could not grow. The hard part is not Raft's own rule for changes, but that
a replica on an old disk also has an old idea of who is in the group, and the [roll call](old-disks.md) asks "everybody".

## When a change takes effect

| option | |
| --- | --- |
| When it is applied, as the Raft library expects | It needs a replica to remember what was committed, and our commit index on disk is only a hint. |
| Joint consensus | One step for a replacement, and a second kind of quorum in the roll call, the status and the simulator. |
| When it is appended, one voter at a time | Chosen. The library is told of each roster by hand, and told again if the entry is cut. |

One further rule made the rest simple: **a roster is appended only once everything before it is applied.** It costs one round trip's pause for each step. In return,
whoever is counted for an entry holds the roster that it is counted under. Without that, a newcomer can be counted for an entry while it believes that it has no vote, and
the roll call cannot know whether to believe it.

## Orders are wishes

`gavel cluster replace` commits a wish, and whoever leads takes the next step towards it: add the newcomer without a vote, give it one when it is confirmed and level, and
remove the other. So a failover, or an operator's closed terminal, abandons nothing half done. A step that would leave no majority among the replicas that are up waits.
The command also refuses such a removal at once, but that check is only a courtesy.

A replica that sees a wish for its own removal passes on its streams and the leadership, as for SIGTERM. It is never sent the entry that removes it. If it were, it could
hold the best log and have no right to campaign, and the textbook's answer (campaign anyway, without counting yourself) is a path that hardly ever runs.

## Names are used once

An id is a hash of the name, so a replica with an empty disk knows its own. Reusing a name on a new machine would allow two processes with one id, both vouched for by their
witnesses. A lost disk on the same machine needs no change at all.

## The roll call

A replica asks everybody on the roster *of the best log that has answered*, voters or not, and on the one before if that log does not know its roster to be committed.
Any committed entry that the best log lacked would have been counted under one of those rosters, so an intact replica on the roll has it, and would have the better log.

## What went wrong

| found by | what happened | the fix |
| --- | --- | --- |
| reasoning | The best log need not be the one that knows the most to be committed. A roll could wait for ever for a replica that the others had already turned away. | Each answer names the last removal that it knows to be committed. |
| simulator, 4 seeds in 20,000 | After a blackout, a voter had to hear from a newcomer that was in no roster of its own, and the newcomer's disk was empty. Neither knew to call the other. | Answers carry addresses, and a replica calls whoever is on its roll. |
| simulator, 2 seeds in 40,000 | A newcomer was given its vote one sync before its disk said that it was confirmed. After a blackout it was a stale voter, and with one lost disk besides, there was no majority for good. | A replica tells the others only what its disk says. We had made the same mistake [once before](old-disks.md). |

**Limits.** A disk that is rolled back to when the group was smaller is only as safe as that group was. A removed replica that is left running with a lost disk counts
among the lost disks. [An independent review](../reviews/review-of-membership.md) followed.
