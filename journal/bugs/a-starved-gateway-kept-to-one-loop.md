# The wide fleet collapsed on a full machine

## How it showed

On 5dec2d82, `tallowbrook-wide` collapsed in its warm-up, on 32 cores with none idle: 1.2 million calls were never answered, transactions timed out, and 24 jobs ran again. 0.1.0 had carried it, slowly.
At 0.19 of the size, with no fault, on six cores of a busy machine, two runs of each:

| servers | carried a second, of 8,550 | promises |
| --- | --- | --- |
| 0.1.0 | 10,300 and 8,200 | kept, with a p99 of 2.1 and 4.2 s |
| 5dec2d82 | 1,570 and 510 | calls unanswered, needless aborts and reruns |

Those two also failed `stock_adds_up`. Work was still unfinished when they were cut off, which would explain that, but it was not traced.

## Likely cause

Thousands of processes are ready to run, and each thread gets its share. A gateway's loop ran for 10% of the time, and waited for a core for 47%. For seconds it did not answer `/metrics`, so its streams dialled others: 33,500 times in one run.
The scaler would not split a loop that had a core for under 30% of the time, on the guess that a full machine gains nothing by it. 0.1.0 always had four threads, and so four shares.

## Fix

That rule is gone. `a_loop_that_is_behind_for_want_of_a_core_is_split` replaces the test that demanded it. Gateways also [changed homes all the time](../decisions/patience-with-homes.md).

With both changes, [one shortened run](../runs/wide-flood-and-storm.md) at full size had no violation, but was still far slower than 0.1.0. So this was not the whole cause.
