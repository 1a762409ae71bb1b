# Fresh seeds over the old-disk families

The plain, regrouping and restoring families, after candidates began to ask for votes at once. Each range was named before it ran, and stopped at its first failure.
22,310 seeds passed, and five failed. None of the five lost saved work.

| code | first seed | of | result |
| --- | --: | --: | --- |
| with that change | 40,000,000 | 2,000 | 40001705 failed. The simulator read a shard that had not yet claimed its session again. It now waits for that |
| | 40,002,000 | 2,000 | passed |
| | 1,040,000,000 | 4,000 | passed |
| | 3,040,000,000 | 2,000 | 3040000036 took 6 s, against 5. See below |
| | 3,040,002,000 | 2,000 | 3040003170 failed: [a trusted disk was taken for stale](../bugs/a-trusted-disk-under-a-slow-clock.md) |
| with [H15](../bugs/h15-a-newcomer-that-never-came.md)'s fix too | 41,000,000 | 5,000 | passed |
| | 1,041,000,000 | 2,500 | 1041002232 failed: [a silent stream hid its gateway](../bugs/a-silent-stream-hides-its-gateway.md) |
| | 1,041,002,500 | 2,500 | passed |
| | 3,041,000,000 | 2,500 | passed |
| | 3,041,002,500 | 2,500 | 3041003667 failed: the referee said that a timed key ran again. It ran once; see below |

In 3040000036, a restore leaves about 600 transactions in doubt, and the leader has a budget of four steps an entry. Nearly every entry until 13 s used that up. The simulator allows extra time only for a budget of one step, and was left so.

## The two seeds, traced

Both were run again on the code where they failed, with more printed.

**3041003667 was the referee's mistake.** The cluster was lost at 1.691 s and restored at 2.389 s. The key was made at 2.387 s, and the lost cluster never had it. The leader's clock was slow, so it went by the others' heartbeats,
and their delay put the cut-off at 2.386 s. The key was taken, for the first time. The referee then counted every key from before the restore as lost.

Going by the later clock is not the cure: with only that change, the seed fails in the same way. The referee's change in the same commit is. It demands that every key which the lost cluster saved is refused, and does not resend other keys from the last 100 ms.
The wait before a restore has a second to spare for such delays. `a_cut_off_by_late_heartbeats_still_covers_the_last_key_of_the_fastest_client` tells the story with a key that was saved, and fails if that wait is cut by a quarter.

**3040000036 comes of the simulator's budget, which no server can be given.** One transaction was late, beside 575 that were open, and every entry from 9 s to 12.5 s left work undone.
With the servers' budget of 4,096 steps from the heal on, and all before it the same, it finished in 1.5 s. So it is no known issue. The simulator's limit stays as it is.

## After the lasting witness, and the limit on long messages

| first seed | of | result |
| --: | --: | --- |
| 57,000,000 | 2,500 | 57001406 failed, by the referee's mistake. With that mended, it and the 1,099 after it passed |
| 1,057,000,000 | 1,000 | passed |
| 2,057,000,000 | 300 | passed |
| 3,057,000,000 | 1,000 | passed |

The referee held a gateway to one order among all its participants' messages, but streams take turns when they outrun the link. It now demands that each message is passed on once at most, and that
those of each participant come from one stream, in that stream's order.

## Twenty thousand, around the last change to leases

Each range was named before it ran, and carried on after a failure. 19,997 seeds passed, and three failed, each on a limit of 5 s. None lost work or gave a wrong answer.

| code | first seed | of | result |
| --- | --: | --: | --- |
| b11f841 | 71,000,000 | 4,000 | passed |
| | 1,071,000,000 | 2,000 | passed |
| | 2,071,000,000 | 1,000 | passed |
| | 3,071,000,000 | 3,000 | 3071002948 failed |
| with [that change](../bugs/an-election-changed-the-wait-for-a-replica.md), and the stricter referee | 72,000,000 | 4,000 | 72000074 failed |
| | 1,072,000,000 | 2,000 | passed |
| | 2,072,000,000 | 1,000 | passed |
| | 3,072,000,000 | 3,000 | 3072001575 failed |

All three fail on b11f841. Each was traced, and run again with one setting changed. Each comes of a setting that no server can be given, so the simulator's limits stay as they are, and they still fail.

| seed | what happened | with the one change |
| --- | --- | --- |
| 3071002948 | after a restore, three shards' lists took 230 entries of 32 steps to go through. The open transactions finished at about 5.3 s | with the servers' 4,096 steps for the last leader, within 2 s |
| 3072001575 | likewise, with four steps and over 200 doubts: between 5 and 6 s | with 4,096 from just after the heal, within 1 s |
| 72000074 | no new work was saved for 5 s. The state remembered no finished keys, and a burst of jobs was finishing one step at a time. So look-ups were too old by the time of their entries, and were made again, 645 times | with 64 keys remembered, it resumed in 0.3 s. Servers remember 100,000 |

The last shows that a submission has no bound on how often it is checked again. A server would have to finish 100,000 keys between each look-up and its entry, for seconds. That was not tried.

`crates/sim/tests/scenarios/budgets.rs` shows both causes without these seeds. Each story has a marked test, and an ordinary one with the servers' setting. They were run with ten timings:

| story | with the seed's setting | with the servers' |
| --- | --- | --- |
| 600 open transactions are restored, and the shards' lists prove that they aborted | 8.3 to 11.7 s, with four steps | 0.1 to 1.2 s |
| a job is submitted while 600 others finish, one to an entry, and a look-up takes 150 ms | 6.6 to 9.7 s, with no keys remembered | 0.3 s |

## After the newcomer's last heartbeat, and the longer hold in an election

| first seed | of | result |
| --: | --: | --- |
| 81,000,000 | 2,500 | passed |
| 1,081,000,000 | 2,500 | 1081001272 failed, as it did before these changes: [a dead run's claim unseated a sound replica](../bugs/a-dead-claim-unseats-a-sound-replica.md). The rest passed |
| 2,081,000,000 | 100 | passed |
| 3,081,000,000 | 600 | passed |

## After an unseated replica kept its log

| first seed | of | result |
| --: | --: | --- |
| 91,000,000 | 1,000 | stopped at 91000534, which fails just the same without the change: [a starved replica sat on its workers' heartbeats](../bugs/a-starved-replica-sat-on-heartbeats.md) |
| 1,091,000,000 | 1,000 | passed |

## On 088bd94

All passed: 2,000 from 95,000,000, 1,000 from 1,095,000,000, 300 from 2,095,000,000 and 1,000 from 3,095,000,000.
