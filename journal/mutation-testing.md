# Mutation testing of consensus and the key store

**The problem.** A review planted 16 bugs by hand. Five passed the core's tests, every scenario and 3,000 seeds, and two of those allow two leaders in one epoch.
The code was right, but nothing would have noticed if somebody had removed it. Consensus had no tests of its own, and every planted bug until then had been
chosen by the people who wrote the simulator's faults.

## The five, and why random faults missed them

All five lines are needed. Each now has a schedule that breaks a promise without it, and is in `planted_bugs.rs`. The last column comes from reading the
simulator's faults; we did not count how often each condition arises.

| the line that was removed | what then breaks | what must coincide |
| --- | --- | --- |
| An old disk treats its vote in the newest epoch as spent. | Two leaders in one epoch. | Its first vote must still be in the network after it has lost its disk, restarted and heard from everybody. Once that vote arrives, the winner's log is the best, and the minimum bars the rival anyway. The simulator times no fault by a vote. |
| An old disk takes the highest epoch that it is told of. | The same. | The same. |
| A fetched snapshot raises the replica's epoch. | Two entries committed at one index. | The replica must be admitted by a snapshot without one message from the current leader, and then meet a deposed leader that lacks exactly one acknowledgement. Nearly every fetch follows a message from the leader, which has raised the epoch already. |
| The roll covers the committed roster as well as a newer one. | Two leaders in one epoch. | A leader must be cut off within the one round trip in which a removal is uncommitted; the replica that it was removing must commit something; and the other replica that has that must lose it. |
| A leader ignores requests that were sent to an earlier epoch. | A cancellation that was answered "not found" cancels a job that is submitted later. | A late copy must reach the same process when it leads again, before anything new from that sender. And most commands are harmless when run twice, since their keys make them duplicates. |

## The options

| option | |
| --- | --- |
| More seeds, or more kinds of fault | Each schedule needs three or four coincidences, so each would need a fault of its own, and would still be caught only by chance. |
| Scenarios in the simulator | Used for the fifth, which needs a whole replica. The simulator cannot hold back one chosen message. With 300 seeds, a surviving mutant costs about 14 s to build and 90 s to test. |
| A small cluster of `Consensus` values, driven by the test | Chosen. Its 82 tests take 0.2 s, and a mutant takes 2 to 10 s to build. |

## What cargo-mutants found

These are the counts after the new tests, from `scripts/mutants` on a busy machine. The first row took 16 minutes on 8 cores, and the second 6 minutes on 4.

| | mutants | do not compile | fail the crate's tests | hang | fail only in the simulator | survive |
| --- | --: | --: | --: | --: | --: | --: |
| `core/src/consensus`, `core/src/key.rs` | 608 | 43 | 538 | 12 | 1 | 14 |
| `storage/src/keys` | 93 | 16 | 71 | 2 | not run | 4 |

We have no full count from before the new tests. Along the way, 10 mutants of consensus survived a first set of 68 tests and got tests of their own. The worst
let a deposed leader send entries when a disk read finished, and let a replica count without dropping the acknowledgements that it had written while it did not.
In the key store, the crate's tests had not noticed when a checkpoint succeeded after a failed write, or when a full disk was taken for damage.

| the 18 survivors | why they are left |
| --- | --- |
| 2 in `key.rs`: `\|` becomes `^` | The bits do not overlap. |
| 3 comparisons with the commit index, in `step` and `track_rosters`: `>` becomes `>=` | The entry at the commit index always matches. |
| 1 in `forget_leader` | It differs only for the replica itself, which it never hears. |
| 5 limits of time or size: `>` becomes `>=`, or `<` becomes `<=` | They differ only at the limit itself. |
| 2 fields of messages to the Raft library | This version of the library does not read them. A later one may. |
| 1 in `step`: a commit announced in another epoch is believed | It is safe, since what was committed stays so. The check keeps a deposed leader's late word from passing for progress. |
| 1 in `address` | The library is told at the next heartbeat, not at once, that it must not wait for a snapshot. |
| 3 of tuning: the jitter before a campaign, the size of a cache, the reuse of a buffer | They change only speed. |

**cargo-mutants never deletes a single statement,** and does not swap one argument for another, so it would not have planted any of the first four bugs above. We therefore also
switched off each of the 166 one-line statements of consensus in turn, once, by hand. The unit tests missed 25. Fourteen got tests; one of them was the numbering of writes, without which
a finished write acknowledges later ones. Two did nothing, and are deleted. Nine are left: four send a pulse up to 25 ms early, two delay a campaign, and three free memory.

No bug was found in the code itself.

## Wrong guesses

- We expected `--copy-target` to spare each job from compiling the dependencies. It does not keep the files' times, so each job took up to three minutes to start. The script copies them itself.
- A timeout of 20 s seemed ample for tests that take 5. On a busy machine four survivors ran out of time, and were counted as caught. It is now 120 s, and the table counts those four by their later results.
- The first test of a roster that is cut from the log looked only at the end. A mutant that kept the roster until the next commit passed it.
