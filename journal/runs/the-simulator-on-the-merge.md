# The simulator on the merge of the shelf, schedules, the succession and zones

These were built apart, and the simulator's suites had not run on them together. The planted bugs had grown from 98 to 128.
All runs were on a busy machine with 32 cores, so processor time says more than wall time.

| run | source | seeds and scenarios | planted bugs |
| --- | --- | --- | --- |
| 0 | 431a09a0 | not run | **did not compile** |
| 1 | the same, with that mended | passed, in 3,488 s of processor time | **two were still not caught** when stopped, after 127 s and about 300 s of processor time. Three more were stopped once their scenario had failed |
| 2 | ee7acf56, with stricter checks and a new test | passed, in 3,332 s | the seeds and scenarios caught all of theirs, in 515 s. **One was missed** by the unit test that it had just been given |
| 3 | ffdbc29f, by `scripts/test` | **seed 1360 failed.** Seeds 1361 to 1999 passed apart. The stage was stopped for the fix | all caught, in 0:46, 0:49, 0:56 and 1:33 on four lanes; the control took 2:48 |
| 4 | 3a883ad1 | passed, in 3,370 s | all 128 caught, in 610 s |

Runs 1, 2 and 4 ran the test programs of the copy with planted bugs directly, with no bug on for the seeds and scenarios. No run gave a wrong answer.

## Seed 1360

A change to when snapshots are taken redrew the seeds, and this one ended with "every key must be readable".
Flipped bits had damaged a replica's index file, and a page that was needed to index those keys again. The page had expired, and the other four replicas had deleted it; this one had taken no snapshot since.
It declined the look-ups, for good.

The first guess was that the closing check needed another round of repair. Three rounds changed nothing, and showed the page.

A server in that state [stops, and is rebuilt](../../docs/internals/storage.md#damage). The simulator has its own copy of the repair loop, which lacked that rule.
It now applies the rule in the closing check, waits for the rebuild within the same 60 s, and then checks that replica like the others.
In the middle of a run it still lets such a replica go on declining, and the server's own rule is not run by the simulator.

Taking a snapshot would have expired the page, and spared the rebuild. That was not built: it takes two damaged files, and the rebuild is right.

## Planted bugs

| bug | what happened | now caught by |
| --- | --- | --- |
| no abort tombstone | its text still fitted, but it called a method that had gone, so no planted bug compiled | the seeds, as before |
| a schedule that was made under a fast clock makes nothing up | no seed had caught it when the run was stopped | an existing test of the timetable |
| a repeat of a shelved job is answered without a barrier | the same | a new test of the handler |
| a shelved job that finishes during its look-up is not found | first caught by seed 348. The existing test of moving jobs missed it, since its disk always answered as of before the move | a new test of the handler |
| parcels that go to a new leader before its epoch is applied | first caught by seed 203 | a new scenario |

Eight more each ran a whole module of scenarios, and now run only the one or two that catch them. All the bugs together took over 1,500 s of processor time in run 1, and 610 s in run 4.

The rarest that are still left to the plain seeds are "trusting a copy" (seed 277 of 2,000, and 118 before the last redraw) and "a proposal that is taken after its closing" (115).

## Checks that changed

- The closing check rebuilds a replica, as above.
- A write-off is judged part by part: a removed shard may stop short of a commit only if its own part reads as written off.
- A schedule that makes up all its ticks may skip one only if the cluster's clock was over 5 s out. Any error used to excuse it.
- A removed shard's quarantine is excused only if it says that the shard was removed.
