# Review of the changed checks

Somebody who wrote none of them read the changes from e58a434 to 334717c. None had to be undone.

| | what changed | verdict |
| --- | --- | --- |
| `promises/PROMISES.md` | It is new. | It has all 66 promises that were listed at e58a434, and the brief's, and none is weaker. |
| `check/doctor.py` | Forgeries pass over keys that were never read back, and incidents have their own. | As strict. *The record is whole* fails on each such key. |
| `check/effects.py` | A function was renamed. | The same. |
| `check/history.py` | The retention comes from the record, if that gives one. | As strict. Only incidents give one, and scenarios keep their 30 s. |
| `check/verdict.py` | The excuse for embedded crowds is gone, and faults must be as planned. | Stricter. No check left a group. But code 2 outranks 3 and is now common, so read the list of failed checks, and not the code alone. |
| `cli.py` | Incidents run by default, and a checker that crashes exits with 2. | Stricter. Nothing that failed now exits with 0. |
| `record/nodes.py` | Starts and kills take a lock. | Stricter: a kill can no longer miss a process that is starting. |
| `record/postgres.py` | Standbys and reloads were added. | The scenarios' server has the same flags and steps. |
| the simulator's `profile.rs` | `key_lead` is a new setting. One plain seed in five starts with a smaller group, and can go back to a disk from then. | As strict. No limit moved, no fault went, and the group is whole before the first fault. The extra draw gives plain seeds other stories, those in `seeds_that_once_failed` too, as any change to the core does. |
| [a test's wait for a view](../bugs/a-test-waits-for-the-wrong-view.md) | It polls `cluster status` until that shows the gateway as serving. | A sound replacement. Nothing promises that two replicas learn of a home at once. Every call must still exit with 0, and every assertion is made on one output. It would now miss a view that is late by under 60 s, as the test's other waits do. |

## Mutants, by reading

No mutant was built, so **T4 stays open.** Each of the 54 planted bugs that a script could list still matches its line exactly once.

| | |
| --- | --- |
| a gateway's "refused" or "unknown" | Five planted bugs and four scenarios in `relaying.rs` guard it. None is planted at the two `doubt()` calls in `take_answer`. |
| the handler's | One is planted in the outbox. None removes `Stage::Fetching` from `abandon_calls`, which keeps a submission that is saved from being refused while its record is read. |
| the log's recovery | Each arm of `judge` has a test whose name describes it, and two bugs are planted. |
| the sequencer's extra microsecond | No test of it was found. |

No bug was seen in `handler/calls.rs`, the gateway's `call.rs` and `relay.rs`, `recovery.rs` or `log/replay.rs`. The SDKs' ledgers and fences were not read.

## Later changes

Each was read by somebody who did not write it.

| | verdict |
| --- | --- |
| `record/faults.py` lets a shard work for a second after its disk is copied | Stricter: the copy is now always old. |
| `wire/http.py` parses only an answer of 200 | As strict. A shard that never answers still fails the final reads. |
| `a_vote_that_came_early_is_dropped_if_its_voter_restarts` restarts its voter first | Stricter. Its assertions are the same, and another rule no longer meets them for it. |
