# Scheduling each test by itself

This replaces [lanes that each ran one stage](tests-in-lanes.md).

**The problem.** CI had grown to 37 minutes on 32 cores, and two of four landings were refused with no time for a second run. No test's time was printed, so the causes came from reading:

- The regressions and the conformance suite each had one lane of eight cores, and the regressions started 13th of 15 stages.
- No test began until every build had ended. The builds of the next and last releases took turns at the lock on `target/debug`, and the planted copy rebuilt its dependencies.
- An end-to-end test held four cores, and used a fraction of one.
- Three tests had the whole machine, in turn.

## What we measured first

All on a virtual machine that eight other builds kept at a load average of 40 to 190.

| | |
| --- | --- |
| the host's share of the cores, with all 32 busy | 15 to 43% |
| the longest pauses of a real-time thread, at 15% | 20 and 27 ms in 8 s |
| building the last release, the next, the planted copy and clippy, with shared dependencies | 12, 12, 17 and 5 core-minutes |
| 513 end-to-end tests, with their files in memory, two at a time on four crowded cores | 13:37, and all passed |
| the slowest units of the main build | the `e2e` test program, then `state`'s unit tests, `lab`, `server` |

The first two rows decided the design. Idle priority keeps a compiler off a test's core, but a machine that is kept full is paused more by its host, and a replica gives up a leader after 80 ms.

## Options

| option | |
| --- | --- |
| Everything at once, with the computing at idle priority | The quickest. Rejected for the pauses, and because a compiler's writes delay every sync. |
| Some lanes for computing, and others for deadlines | The same two faults, since lanes share the host and the disk. Not built. |
| `cargo nextest` | It runs each Rust test by itself, but knows nothing of pytest, the regressions or builds, which must share the same cores. Not tried. |
| **Two phases** | Chosen. First the computing, beneath tests that read no clock and keep their files in memory. Then the tests with deadlines, with nothing beneath them. |
| The lab's files in memory too, and two cores for each of its runs | It would halve the second phase, but no cluster would meet a real disk. Not tried. It is the next step if that phase grows. |

Which tests read a clock is found by a pattern in their source: 23 end-to-end tests, 172 conformance tests and 34 regressions. A mark on each would be exact, but a forgotten one would show only as a failure by chance.

**The whole had not been timed when this was written.** Each stage was run on four cores, most of them in part.

## What went wrong

- **Priority meant nothing between jobs.** Linux shares a core equally among *sessions*, and each job had been started in its own. So idle priority would have done nothing, and [the regressions' high priority never had](../bugs/three-tests-failed-by-chance.md). Jobs now have only a process group.
- **A lock on each target folder.** Tests are run as programs, and each other build has its own folder, which starts with links to the dependencies (`scripts/share-dependencies`).
- **One job for each planted bug meant two calls of cargo for each,** at 0.5 s under one lock: over two minutes in all, and more at idle priority. The harness now remembers the test programs.
- **`--lib` with `--workspace` builds every package's unit tests,** and naming packages changes the dependencies' features. The planted copy has a target, `unit`, for the five that it needs.
- **We guessed that `restore` would fit a lane.** It broke its 2 s in both of our trials on four cores, once beside three other stages and once beside only other sessions' work, with no promise of safety broken. Its recorders waited for a core 82% and 69% of the time. So it keeps the whole machine, [and since the review has it alone](../reviews/tests-as-jobs.md). At over three minutes it is the longest part of the end.

## The first whole run

From a clean clone on 32 idle cores, at c8a23d32: **22 min 40 s,** with 3,752 tests passed and none failed. The aim of 15 minutes is missed, and the guess from its parts was 17 to 20.

| minutes | what ran | cores busy |
| --- | --- | --: |
| 0 to 3.3 | the main build | 73 to 99% |
| 3.3 to 8.5 | tests that read no clock, above the simulator and the other builds | over 94% |
| 8.5 to 12.3 | the end of two long sweeps of seeds, and the planted bugs' control | 71%, falling to 4% |
| 12.3 to 18.4 | tests that read a clock | 15 to 63% |
| 18.4 to 22.7 | `restore`, `retry_storm` and the orphan burst, each alone | under 25% |

Still to try: deal the two sweeps and the control out in shares, which could save about three minutes; and start the longest timed regressions first, now that their times are known.
The simulator took 198 core-minutes in this unoptimised build, by the cores that it was given, and is the largest single cost.

## Clusters no longer run above the simulator

Running patient tests above the idle jobs saved minutes, and rested on a guess: that work at idle priority cannot delay them. Inside one kernel it cannot. But this is a virtual machine, and with all 32 cores computing, its host took 10 to 27% of their time.
In a clean run of 964440fc with nothing else on the machine, two patient tests failed in that phase. In one the logs show a leader that was deposed 250 ms after its cluster began, with no fault injected. In the other a newcomer got past the limit on streams, which is lifted while a replica seems slow.

| option | |
| --- | --- |
| make each test tolerate an election | Hundreds assume a steady leader, and each fails too rarely to be found by repeating it |
| give tests' clusters a long failure timeout | They would no longer test the defaults |
| repeat a failed test | It would have hidden [a real bug](../bugs/allocating-a-snapshot-let-jobs-in.md) that showed in one run of four |
| **start no cluster until nothing compiles or simulates** | Chosen. It costs the overlap, which we guess at five minutes |

That the idle jobs caused those stalls is an inference: the host has other tenants too.
