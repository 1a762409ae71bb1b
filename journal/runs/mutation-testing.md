# Mutation testing of consensus, the key store and the state machine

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

## The state machine

Every file of `core/src/state` was mutated later, and judged by the core's own tests alone. The simulator was not run on any of these mutants,
so it may already have caught some of those that survived at first.

| | mutants | do not compile | survived at first | now fail the crate's tests | hang | survive |
| --- | --: | --: | --: | --: | --: | --: |
| from cargo-mutants | 939 | 159 | 125 of the 754 that were tried then | 756 | 16 | 8 |
| a one-line statement deleted | 363 | 6 | 63 | 351 | 6 | 0 |

One build for each mutant looked too slow for the time that we had. So a throwaway program compiled them all into one test program, each as a copy of its
function that an environment variable selects. That took 23 s to build and about four minutes to run on 7 cores. A hang was judged by processor time, which a busy machine does not add to.
`scripts/mutants` then ran the 197 that had survived or that could not be built that way. No statement was deleted from a function that returns `impl Iterator` or whose body is one line.

The survivors led to 56 tests. The core's tests had not noticed any of these:

| kind | what could be broken |
| --- | --- |
| A wrong answer | Nearly all of `orders.rs`, such as removing the last voter, using a name again, or ignoring a revocation. Another replica's commands were not applied. A cancellation overrode a worker's success once a pin was lifted. A worker got more jobs than it had slots. A process resumed a session that had ended. |
| A wrong answer after a restore | A shard that had voted no was told to commit. A job whose delay may have ended was run again. The epoch did not rise under a slow clock. Session numbers were used again. The horizon fell behind the keys that had been swept. The job keys of a transaction in doubt were free. |
| Progress | A transaction never timed out after a failover. A pinned attempt kept work due for ever, once its deadline had passed or its worker had gone. The horizon stood still while keys kept finishing. |
| Bounds | Empty queues, old epochs and notes of expiry were kept for ever. A decision cost one step however large it was. |
| The checks themselves | The digest and the count of row accesses could be constants, and whatever compares them would pass. |

| the 8 survivors | why they are left |
| --- | --- |
| 2 in `Batch::encode` | They change only a buffer's first capacity. |
| 2 in `take_vote` and `review_shards`: `> 0` becomes `>= 0` | The test only skips work that would change nothing. |
| 1 in `retry_later`: `>` becomes `>=` | It differs only for an error of exactly 128 bytes, which is then shortened too. |
| 1 in `issued_from`: `<` becomes `<=` | A prepare and a decision never share a number. |
| 1 in `wish_to_remove`: `\|` becomes `^` | A replica that has been removed has no wish. |
| 1 in `EvidenceCounts::count`: finished parts are counted downwards | That count is only compared with zero. |

No bug was found here either, and no code proved unnecessary.

## Wrong guesses

- We expected `--copy-target` to spare each job from compiling the dependencies. It does not keep the files' times, so each job took up to three minutes to start. The script copies them itself.
- A timeout of 20 s seemed ample for tests that take 5. On a busy machine four survivors ran out of time, and were counted as caught. It is now 120 s, and the table counts those four by their later results.
- The first test of a roster that is cut from the log looked only at the end. A mutant that kept the roster until the next commit passed it.
- A newcomer that was called off just before its roster was applied seemed to stay in the group for good, and a test of the state alone showed it. No log has that order: the sequencer proposes a roster only when all before it has been applied. The fix was dropped.
