# A lane for bulk data, within the one connection

## The problem

A majority that needs a laggard [must wait for it](../bugs/p15-a-laggard-in-the-majority.md). We guessed that catching up was slow. Measured, 0.3.0 already filled a thin link. What was wrong was all around that:

- Heartbeats to the laggard waited behind its log for over a second. A window is at least 32 appends, and the Raft library sends one more for each heartbeat that is answered, which is 50 Mbit/s beyond any window.
- The leader stepped down after 2.5 s without a commit, although nobody else could lead. It did the same while a large job's copies were on their way.
- Nothing kept an operator, or a rolling restart, from stopping the replica that the majority needed meanwhile.

## What was built

| change | what it gains by itself |
| --- | --- |
| Appends of committed entries wait in the process, and heartbeats and votes overtake them | heartbeats wait for one message |
| A full window is probed with an empty append, as in etcd | the window holds. Without it the queue above has no bound |
| Bulk has a window that follows the round trip (`pacer.rs`) | the link's queue stays at about 5 ms: the kernel showed a round trip of 5.3 ms on a full link of 100 Mbit/s |
| The leader stays while it only waits for bytes that are getting through | no election |
| Followers are told of a large job before any copy leaves | no election in 12 runs of 12 at 5 Mbit/s, against 5 of 8 |
| The heartbeats that gathered behind a large job are dropped | the pause is a tenth to a fifth shorter |
| A window covers two of the follower's syncs | with syncs of 50 ms, 1,101 Mbit/s for 583 |
| A stop waits up to 20 s for a laggard that the majority needs | a second restart no longer stops writes |

The first three were measured only together.

## Options for the lane

| | why not |
| --- | --- |
| a second connection | it shares the link's queue, so it helps no other follower. A replica of 0.3.0 closes the older of a peer's two connections |
| a smaller send window | it is counted in appends and acknowledged after a sync, so it cannot tell a slow disk from a full link. Snapshots do not have it |
| BBR or Vegas for that socket | an unprivileged process may choose only Reno and the machine's default |

**Overtaking is not free.** A follower drops an append whose commit index is below what the leader's last heartbeat had applied, since a leader that was set back would send such. So a heartbeat that overtakes lowers that field to the waiting append's commit index.
It then says less and nothing false, and 0.3.0's followers need no change.

## Figures

Three replicas on two cores of a busy machine, with a debug build, jobs of 250 KB, and one caller writing at the leader. Each ran once, old and new a few minutes apart. Rates count payload alone, of which a link carries at most 95%.

| link, Mbit/s | missed, MB | rate before | after | heartbeats' delay before, ms | after | the caller's p99 before, ms | after |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 20 | 12 | 18 | 18 | over 990 | 22 | 34 | 19 |
| 100 | 60 | 91 | 93 | over 990 | 39 | 52 | 14 |
| 100, and the majority needs the laggard | 60 | 91, with a needless election | 92, with none | over 990 | 20 | | |
| 1,000 | 400 | 797 | 801 | 75 | 13 | 22 | 12 |
| no limit | 400 | 1,560 | 1,564 | 73 | 7 | 10 | 10 |
| no limit, with syncs of 50 ms | 400 | 583 | 1,101 | 138 | 123 | 11 | 13 |

The last three rows had four cores. On two they were short of processor time, and either build varied twofold from run to run. A snapshot of 32 MB came at 90 Mbit/s of 100.
The files were in memory, so no disk's bandwidth was a limit, and the share of that is not known.

The link was a queue on the sender's own machine, where the kernel already limits each connection's share of the queue. A queue in a switch would hurt 0.3.0 more; this kernel could not imitate one.

With 0.3.0 as the leader, the laggard or the third replica, catching up ran at 88 to 90 Mbit/s of 100, with no election and no dropped message.

## What failed

- **The first build caught up at 12 Mbit/s of 100,** on a full link. The empty append was sent at once, ahead of appends that the library had yet to hand over, and the library's heartbeats overtook too. The follower refused the one, and the leader sent its window again.
  `laggard_catches_up_in_its_own_lane` now counts the bytes on the link.
- **A large job at 5 Mbit/s still cost an election in 3 runs of 8.** A capture showed the first follower's copy filling the queue, and the last one's first byte arriving 126 ms after its last heartbeat. Hence the notice.
- **With nine replicas at 10 Mbit/s, and five at 2, followers depose the leader as slow** just after the job has arrived, in most runs. We blamed the seconds of old heartbeats that had gathered behind it.
  Dropping those shortened the pause, from 8.5 to 7.6 s for five at 5 Mbit/s and from 30 to 23 s at 2, but the election remained. [A review](../reviews/witnesses-and-the-bulk-lane.md) found its two causes.

## The stop

It waits for a majority to be level, and not for all, or one replica that always trails would cost every stop 20 s. It does not wait for a replica that is down, or stopping a whole cluster would. 20 s fits in the 30 s that systemd's unit, Compose and the chart allow.
