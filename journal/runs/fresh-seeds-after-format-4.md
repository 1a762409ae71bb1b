# Fresh seeds after the changes to old disks, restores, shards and jobs

Each range was named here before it ran, and carried on after a failure.

| code | first seed | of | result |
| --- | --: | --: | --- |
| f89d886 | 110,000,000 | 2,000 | passed |
| | 1,110,000,000 | 1,000 | passed |
| | 2,110,000,000 | 200 | passed |
| | 3,110,000,000 | 1,500 | passed |
| | 9,110,000,000 | 2,000 | passed |
| with [early heartbeats](../bugs/a-new-leader-dropped-heartbeats.md) kept, and claims counted as heartbeats | 111,000,000 | 2,000 | 111001261 failed, by the simulator's mistake. See below |
| | 1,111,000,000 | 1,500 | passed |
| | 2,111,000,000 | 300 | passed |
| | 3,111,000,000 | 2,000 | passed |
| | 9,111,000,000 | 4,000 | passed |
| with that seed's fix | 112,000,000 | 2,000 | passed |
| | 3,112,000,000 | 1,000 | passed |

19,499 of 19,500 passed. At `opt-level = 3` with assertions, on a busy machine, a seed took this much processor time: 0.27 to 0.37 s if plain, 0.49 s regrouping, 0.56 s congested, 0.17 to 0.28 s restoring, and 6 ms in the shards' world.

## 111001261 lost three disks of five

"With a majority, service must resume within 5 s", with three replicas stale. Replica 2's disk went back to its backup, and before it had started again, a second fault put that backup's witness back too.
So it started as confirmed, and was found out by the others 11 ms later, rightly. But the simulator had taken those 11 ms for its repair, and went on to spoil two more disks. That is beyond the promise, and the cluster refused to serve, as it should.

The simulator already had one fault that sets a disk back with its witness. It now treats the two in a row like that one: the disk counts as lost until it has been found out and admitted, and the others must have heard from the replica since the backup.
No check or limit has changed. The seed's story is the same until the third loss, which is now left out.

## Two restoring seeds that had failed

Both failed with "a restored cluster must reuse no epoch", after an operator had vouched for a restored disk that had heard no second clock.
3000000649 fails at b011c41, and passes there with only b91eb11's change to the replica. Its story is the same up to the vouching, which is now refused, so that is no redraw.
3000000112, on the changes to jobs as they stood on a3ed7ca, tells the same story. It was not run again with that change.

## After the last fix to the product

On 56657b3. These ranges were fixed before they ran, but written here afterwards.

| first seed | seeds | result |
| --: | --: | --- |
| 120,000,000 | 7,000 | passed |
| 1,120,000,000 | 5,000 | passed |
| 2,120,000,000 | 1,000 | passed |
| 3,120,000,000 | 7,000 | 3120000791 failed |
| 9,120,000,000 | 4,000 | passed |

**3120000791 was the checker's mistake:** "must not fail for what was not its fault". The job was running in the backup, and a restore with `--rerun-jobs` counts that attempt, since nobody knows how it ended.
The checker has the same rule, but applied it only to keys that some client or worker had seen, and this job's dispatch had never arrived. So it went by the lost cluster, which had excused the attempt with its worker.
It now applies the rule to every job that it saw dispatched. The seed passes, and is kept among those that once failed. Nobody else has reviewed that change.
