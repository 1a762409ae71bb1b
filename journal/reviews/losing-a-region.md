# Review: losing a region

It covers the changes that [the decision](../decisions/losing-a-region.md) proposes. The machine had a load average of 50 to 450 on 32 cores, and nothing was run on real processes. **None of them was taken.**

## Consensus

| what broke | how it was found | change, in ae76f898 |
| --- | --- | --- |
| A bare majority's leader led on for 0.5 s, while replicas refuse requests from 200 ms on. After a heal, a follower that served under that leader failed a read | the existing `an_entry_on_a_minority_may_still_commit_so_its_outcome_is_unknown` failed, and passed with that wait turned off | the wait ends when the voters are out of touch. The scenario passes unchanged. The draft's own schedule lost its case of a 400 ms silence, which is no longer promised |
| A new leader dropped its short probe to a voter that trailed. Behind a long entry, that voter did not know who led | by reading, and then a schedule in which three voters of three knew no leader | the probe still goes first |

By reading, none of the four changes bears on safety. A pulse only chooses where an append starts, and the follower still checks it. Reads pass through the log, so no lease rests on stepping down. No message or stored format changes.

With both changes:

- All 211 of consensus's schedules pass, and all 112 planted bugs are caught.
- 236 of 238 scenarios passed, and one is ignored. One failed, a new one about silences in a bare majority: it left every job 9 s long, so 18 were open at the end. That is corrected, and has not been run since.
- **Only 3 of the 14 tests of seeds ended,** and passed. Three more ran for over 15 minutes with no failure. That is why the commit waits.

## An evicted repeat as `overloaded` (82e590ed)

By reading only. The code is true of that attempt, and the gateway keeps its doubt. But a caller whose first try went unanswered learns from the repeat that its work is saved. With the change it could end with `outcome_unknown`, or with a refusal if it made the repeat itself, and it would spend its process's retry budget.
The protocol tells callers to expect the state so far. The loop that this would end has never been seen in a run.

## The test on real processes (57a3340f)

It has never passed. After its first failure, its check that something is acknowledged while the region is lost was removed. What is left has only lower bounds on waits, which a stalled cluster meets, so it is not as strict. The check must come back before the test is taken.

## The workload

The lab's 80 unit tests pass with it, and so do ruff and mypy on `scripts/benchmark`. No run of it has passed.
