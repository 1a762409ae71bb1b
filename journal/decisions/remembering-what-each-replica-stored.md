# Remembering what each replica has stored

## The problem

A machine that is reverted whole brings back its disk and its witness, and then votes as if it had forgotten nothing. [The proof that this cannot be fixed](../bugs/x1-a-witness-restored-with-its-disk.md) covers only the run in which
the survivors were cut off from before the snapshot. The likely run is another: three machines die, and an operator reverts one to last night's snapshot. The survivors heard from it all day, and threw that away when it restarted.
`reverted_replica_that_the_others_heard_later` lost an acknowledged job in three runs of three.

## The rule

Each replica publishes the position of the last committed entry that it has stored. Heartbeats carry the list, merged by maximum, and every write saves it. A confirmed replica whose log ranks below its own line gives way, as a directory that was left does.
A committed entry is never cut, and a rebuilt disk is admitted by a later entry, so no sound disk is ever below its line. No clock is involved.

| option | |
| --- | --- |
| commit or elect by four of five | two crashes stop service |
| distrust every start | three killed processes could not serve again without the other two, and a reverted running process never starts |
| a virtual machine's generation id | only some hypervisors have one |
| lines in heartbeats alone (the prototype) | took 939 of 1,000 schedules that lose work to 0. But a request for a vote can overtake the heartbeat |
| lines in heartbeats, and the receiver's line in every message | chosen. Whoever knows cannot ask for a vote, give one, or send an entry without telling |

## What changed from the prototype

- **Positions, not indexes.** After `trust-disk --accept-data-loss` a log can be rewritten shorter than every line. With indexes, each rebuilt replica would then be caught again and again until the log had grown back. A later epoch outranks them all.
- **Stale, not unvouched.** An unvouched disk counts after a roll call even beside two wiped ones, and `--trust-disk` would trust it at the next start. This disk is *known* to be behind. The mark of a replica that has given way already meant exactly that.
- **A running process must exit.** Its commands are told apart by its boot id and a counter, so it would take the verdicts of its own future for those of new calls. It exits if a peer echoes a time that it has not reached,
  or if it is caught after it has had a leader. It first writes that its disk is stale. A process that has only just started carries on.
- **A reverted leader gives old positions to new entries,** and Raft would take them for the first ones. A follower now drops an append whose commit index is below what the same run has said that it applied.
  My first idea was to compare with the gossiped line. That would drop every append on a slow link, since gossip arrives by faster ones, and for ever after a restart, when a leader's commit index is below its line.
- **A lone voter that a stranger remembers is left to the check for forks.** Caught by its line first, it gave way or exited before the heartbeat that shows a fork.

## Evidence

With the rule planted out, seed 3 commits two entries at one index. Plain seeds now set a replica back with its witness whenever every other disk remembers more.
The process itself is set back only in a scenario and in `tests/rollback.rs`, and only to the moment of its start, because a running replica cannot be cloned. No test reverts a real virtual machine.

## What is left

The list lags an acknowledgement by a commit and a heartbeat, and a vote alone is not in it. An image from before a process first had a leader is not made to exit, if it is caught only after its clock has passed what its peers remember.
Reverting a majority to snapshots of different ages now needs `--accept-data-loss` on the older ones.

Each heartbeat and each write carries one id and one position for each member, and each message one position and one time. There is no extra sync. The effect on speed was not measured.
