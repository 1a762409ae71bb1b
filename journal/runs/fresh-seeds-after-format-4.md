# Fresh seeds after the changes to old disks, restores, shards and jobs

Each range was named here before it ran, and carried on after a failure.

| code | first seed | of | result |
| --- | --: | --: | --- |
| f89d886 | 110,000,000 | 2,000 | passed |
| | 1,110,000,000 | 1,000 | passed |
| | 2,110,000,000 | 200 | passed |
| | 3,110,000,000 | 1,500 | passed |
| | 9,110,000,000 | 2,000 | passed |
| with [early heartbeats](../bugs/a-new-leader-dropped-heartbeats.md) kept, and claims counted as heartbeats | 111,000,000 | 2,000 | |
| | 1,111,000,000 | 1,500 | |
| | 2,111,000,000 | 300 | |
| | 3,111,000,000 | 2,000 | |
| | 9,111,000,000 | 4,000 | |

## Two restoring seeds that had failed

Both failed with "a restored cluster must reuse no epoch", after an operator had vouched for a restored disk that had heard no second clock.
3000000649 fails at b011c41, and passes there with only b91eb11's change to the replica. Its story is the same up to the vouching, which is now refused, so that is no redraw.
3000000112, on the changes to jobs as they stood on a3ed7ca, tells the same story. It was not run again with that change.
