# The throttle took a starved applier for a full one

**Found by** [the figures for 0.2.0](../runs/wide-flood-and-storm.md): with 100,000 connections the p99 was 38 s, where 0.1.0 had 1.5 s.

All runs below are of `tallowbrook-wide`, cut to 22 s with both faults, on an idle machine of 32 cores. The fleet fills it, even at two thirds of the rate. Each cell is the transactions' p99 in seconds, in three alternated runs. Each group had a machine of its own.

| servers | p99 | refusals |
| --- | --- | --- |
| 0.1.0 | 53.6, 2.7, 1.8. In the first, the host took five cores | not kept |
| a65b1ea3 | 57.2, 48.0, 53.6 | not kept |
| | | |
| 0.1.0, at two thirds of the rate | 2.3, 2.3, 0.7 | up to 6,172 |
| a65b1ea3, the same | 35.4, 7.0, 2.8. In the first, the host took two cores | 0.1 to 3.6 million |
| with a crowd's retries 3 ms apart | 50.1, 31.1, 25.5 | 1.2 to 4.1 million |
| and every loop in use from the start | 59.1, 28.2, 20.5 | 0.7 to 5.1 million |
| | | |
| a65b1ea3 | 48.5, 43.5, 34.9 | 5.5 to 8.6 million |
| with the throttle's target at 100 ms | 40.7, 29.6, 26.0 | 3.0 to 6.3 million |
| **with no throttle** | **13.4, 6.1, 4.4** | 0.2 to 1.1 million |
| | | |
| **ec6eef65, which has the fix** | **31.9, 12.4, 7.5** | 0.6 to 4.2 million |

**Wrong guesses.** The earlier one was the gateways' loops and their changes of home; 0.1.0 changes homes as often. Mine was retries alone. Both only follow from the refusals.

**Cause.** [The throttle](../decisions/overloads-that-end.md) narrows the window until entries wait 25 ms for the applier, and acts once that is 60% busy. It counted an applier that was waiting for a core as busy.
Here appliers ran for 19% of the time, and were queued for 72%. That delay does not depend on the load, so the window shrank to its least, most calls were shed, and their retries took more of the machine.

**Fix.** The throttle also needs its own applier to have had a core for 45% of the time, by the thread's processor clock.

**Cost.** One system call for each step of the applier. An overload of replicas that each get under half a core is not throttled, as in 0.1.0.

**What is left.** The fix did less well than no throttle, though on another machine, beside many other changes, and with no run of a65b1ea3 to compare. The throttle may still act when an applier has a core in bursts. Even with no throttle, the p99 is over twice 0.1.0's, and the worst second passes 5 s. So `full-size/tallowbrook-wide` keeps its mark.

**Test.** `an_applier_that_is_late_for_want_of_a_core_narrows_nothing`.
