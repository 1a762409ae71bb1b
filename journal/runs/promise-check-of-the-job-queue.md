# The outside check on the shelf, the job controls and the new failover

**No run found lost work, a second effect or a wrong answer,** and every forgery was caught. One found [sound jobs that failed for good](../bugs/a-workers-programs-were-refused-at-the-limit.md), which is fixed.
**The limit on embedded streams has not passed.** The 32 cores were shared, at a load average of 19 to 425.

The seeds were named before any run, and all builds were release builds.

| build | |
| --- | --- |
| A | 2b5c213c |
| B | 2158cb3d, with the trimmed hot path before it landed |
| C | b6dcaa29, with that and the fix above |
| D | f1650651, which has both, and later fixes to the succession |

## Incidents

The eleven are those of `shelves.py`, `limits.py`, `bulk.py`, `schedules.py` and `stuck.py`.

| | build | seed | route | runs | exited with 0 |
| --- | --- | --: | --- | --: | --: |
| the eleven | A | 7501 | standalone | 12 | 11 |
| the eleven | C | 7502 | both | 24 | 22 |
| `combined.py` | C | 7504 | both | 12 | 12 |
| the eleven | D | 7506 | one each, in turn | 11 | 11 |
| `combined.py`, but for `leader_loses_large_packets` | D | 7506 | one each | 5 | 5 |

In the combined incidents on C, the longest wait for a save was 3.3 s, and for an error 1.2 s.
The three failures exited with 1, and were faults of the check. Each passed with the same seed once that was mended. Nobody but their author has reviewed these two changes:

- `shelved_jobs_outlive_their_replicas`: a listing was longer than the 4 MiB that the recorder would read as one line, so it heard no more from two SDKs. It now reads 64 MiB.
- `queues_keep_their_limits`, by both routes: four jobs started before the recorder watched their worker, so it never let them end. It now watches each from its start.

## Scenarios

The seed was 7503. Each whole run made 183,745 to 759,410 final reads. These are the exit codes:

| | B, standalone | B, embedded | C, standalone | C, embedded |
| --- | --: | --: | --: | --: |
| `faults` | 0 | 0 | **2** | 0 |
| `members` | 0 | 0 | 0 | stopped by hand, to free the machine |
| `restore` | 0 | 0 | **3** | 0 |
| `overload` | | | 0 | 0 |
| `upgrade` | | | 0 | 0 |

- `faults`: 18,003 keys were not read back from everywhere in the 120 s allowed, though no final read was refused. 18 of 10,472 errors were late, taking up to 2.25 s.
- `restore`: 11 of 1,905 errors were late, taking up to 2.55 s.

Their worst recorders waited for a core 83% and 86% of the time, and stalled for up to 2.3 and 5.8 s. Neither was run again.

## The limit on embedded streams

In each run 2,100 newcomers come within two seconds. About 1,024 should be let in, and the rest refused within 2 s.

| | build | seed | load average | exit | let in | refusals |
| --- | --- | --: | --- | --: | --: | --- |
| `crowd_at_the_limit` | A | 7501 | 65 | 1 | | It never began: our folder's name was too long for PostgreSQL's socket |
| `crowd_at_the_limit` | A | 7501 | 208 to 239 | **1** | 2,004 | 20 of 23 late. 233 jobs failed for good |
| `crowd_at_the_limit` | C | 7505 | 213 to 281 | **2** | 1,943 | 61 of 61 late, and 96 newcomers got no verdict. No safety check failed |
| `sdks_meet_the_limit`, by both routes | C | 7502 | 312 to 416 | 2, 2 | 2,100 | A first draft: its clients named their cluster, and made too many keys to read back |
| `sdks_meet_the_limit`, embedded | C | 7502 | about 420 | **3** | 1,014 | 816 of 869 late, taking up to 13.5 s. 217 more ended as `no_quorum` at their deadline |
| `sdks_meet_the_limit`, embedded | D | 7506 | 118 to 146 | **3** | 1,060 | 339 of 1,040 late, taking up to 3.8 s |
| `sdks_meet_the_limit`, standalone | D | 7506 | 81 to 98 | 0 | 2,100 | none is due |

In both whole runs of `crowd_at_the_limit`, most calls also took over 1 s, some errors over 2 s, and most streams stayed with a minority for over 5 s. In the first, 13 dials found a restarted node not yet listening.
That run also blamed Gavel for four refusals of streams that were in, which we put down to dials that overlapped their first welcome. The recorder now counts only a refusal of a dial that began after it, which is unreviewed too.

Three experiments on C used altered copies of `sdks_meet_the_limit`:

- With the crowd's shortage of packets, the first draft let in all 2,100, and the mended one 1,408.
- With 147 newcomers and a limit of 40, each refusal took at most 1.55 s. So there is little to spare even without a crowd.

Starvation may not be the whole cause. From reading the code, three things could matter on an idle machine too:

- Each gateway may fill all the room that the others' last reports leave, so late reports let in too many.
- The limit is lifted while any peer is out of touch, and a crowd that fills the network may cause that by itself.
- An SDK gives up only once every endpoint has refused it, so each refusal costs five connections.

A program that has `GAVEL_CLUSTER` set is never refused. That is documented, but the operations guide also tells operators to export that variable.
