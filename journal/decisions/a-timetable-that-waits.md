# The promise check's timetable waits for whatever is late

**The problem.** CI failed on b181c83, on another machine, with only "checks that failed: every fault was as planned" in `restore`. Every promise had held. The breach was above the last 25 lines, which were all that was kept, so **which one it was is not known.**
`overload`, `upgrade`, `members` and `faults` had ended the same way here. Each machine acted at fixed times, whatever the others had done.

## The ways to miss the plan

We ran `restore` on four busy cores, with its disks on a file system that we froze now and then. [The runs](../runs/promise-check-before-the-redesign.md) showed:

| | |
| --- | --- |
| A process does not die until its sync returns, and a kill counts from its death | a kill of 2 s lasted 3 ms. A stall of 1 s at that moment is enough, so this is our best guess for CI |
| A recorder that is held up begins a fault late, and ends it on time. It wrote its record, and deleted directories, in its event loop | a pause of 3 s lasted 0.3 s |
| The leadership had 1.4 s to move, and the last look could time out | the victim was `recovering`, or gave no answer |
| A step did not wait for the one before | four replicas were wiped before the backup had been made |

A wipe also became a kill if a replica was still recovering, though `restore` has no wipe. We found no fault of Gavel's in any of these.

## Options

| option | |
| --- | --- |
| Longer calms | It would only move the edge, and make the test milder. Not built |
| Each fault lasts its time from its own beginning | Faults that must overlap could miss each other, and those that must not could meet. Not built |
| Keep in step through the cluster, as for the start | It is down just when that matters. Not built |
| **One clock for all, which stops** | Chosen. The recorders post when each act has bitten and been undone, on a port that no cut touches. No moment comes until all earlier ones have, and the planned time has passed since |

The leader's machine puts a step off, 1.5 s at a time, until its victim leads and no disk is in doubt. After a minute it goes ahead, and the run fails as before. The load and its bursts follow that clock.

## Why it is as strict

No length, order, seed or limit changed. The check used to pass a fault of half its length, and did not notice one that was missing. Now it demands each, at its whole length.
`promises/tests/test_clock.py` replaces the test that the leader's machine asks about a wipe in time: only that machine asks now, before any victim is harmed.

**What it costs.** On a starved machine the gaps between faults grow as well as the faults, so a storm is less dense there. A replica that recovers slowly no longer fails the run by spoiling the next step, so the summary says how long steps were put off.
Settling takes one command for each doubt, and took 41 s on four busy cores, where it used to run on into the next step.
A recorder that waits for a core still takes a prompt error for a late one, and exits with 3. So in CI the scenario now has the machine to itself.

## The other stages

| found by reading | |
| --- | --- |
| The lab copied old disks at a fixed time, though its faults are put off | The copy follows the timetable's clock |
| The conformance suite tried a block's ports before it claimed the block, and so could hold another test's | It claims first |
| Two tests run `strace`, which nothing installed | `scripts/test` does |
| The lab's load ends at a fixed time, so very late faults fail the run | Left |
| `disaster.rs` gives a shard 200 ms to receive a part | It now waits for the vote |
| The check's mute worker waits four leases, which is just what a lease lasts under congestion | Left. It failed here only with the disks frozen two thirds of the time |
| `fixtures/run` compiles the old SDK while other lanes run clusters | Left |

Many tests hold a real cluster to its promised 2 s or 5 s. No harness can make those pass on a disk that stalls for as long.
