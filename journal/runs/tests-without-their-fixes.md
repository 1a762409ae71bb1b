# Tests without their fixes

Some tests of the fixes after 0.2.0 had never been seen to fail. An uncommitted build took the fixes out, one at a time, by an environment variable. **Every such test failed.**
With the variable unset they passed, but for the lists' test, whose fix was out of that build altogether.

| taken out | failed |
| --- | --- |
| the state's gates for version 6, all at once | all ten in `takes/offers.rs`; the two new ones in each of `blame.rs`, `divergence.rs` and `resolutions.rs`; the drifting clock in `due_order.rs`; both on edits in the timetable's tests |
| ending a link's waits | `a_wait_that_begins_as_its_link_closes_ends_with_the_link` |
| catching up before a refusal | `a_replica_that_is_behind_catches_up_before_it_forbids_a_completion` |
| our own placing of set times | `a_range_with_a_step_is_a_list_of_set_times`, `a_skipped_time_belongs_to_its_own_day` |
| its allowance for a repeated hour | `a_search_from_within_a_change_of_the_clocks_finds_the_same_ticks`, which passes with the library's placing, and so guards only the new code |
| asking the gateway to vouch; withdrawing an unvouched take; remembering answered takes | both in `handler/tests/takes.rs`; the first; the second |
| fingerprints in another case | `a_transaction_named_after_a_job_is_a_repeat_in_either_case` |
| refusing a list's query | `a_list_that_has_no_filter_refuses_one` |
| judging an order's token; foreseeing that; refusing an ended bulk change | the first in `late_commands.rs`; the same; the second |

The two in `divergence.rs` fail where they expect the claim to be refused, before they reach the wrong vote.

## Version 6's rules at version 5

`released_logs.rs` fails with all 19 of the state's gates open at version 5, and with any one of 14. **It misses five:**

| gate | what notices |
| --- | --- |
| both in `jobs/resolutions.rs` | the tests in `resolutions.rs`, which check both versions |
| `hold_jobs_for_doubts`, which is part of a restore and of no log | `any_log_can_be_restored_and_starts_no_job_that_may_have_run_its_last_attempt` |
| `withdraw` | no test of takes did. `in_version_5_an_attempt_that_two_copies_claimed_never_goes_back` is new, and was seen to fail |
| `hear_poller` | no test of takes. From reading the code, opening it alone changes nothing, since `review_poller` has a gate of its own |

That also showed that the property of restores ran only at version 5. Half of its cases now raise the version before the restore, and then allow a doubt that is settled as committed to complete its job. 21,000 cases passed.
The logs in `properties.rs` are still played only at version 5.

## What the fixes left

Five remainders became known issues with expected failures. `large_results_fill_the_disks` stopped a replica in four runs of four, after about 4,000 of 8,000 jobs. With results of 60 bytes it stopped none.

Two break no promise, and have no page:

- A proxy that decodes slashes turns a read of the unsaved key `a/history` into a correct request for the history of `a`. The protocol's page says to put the key in the query there.
- Unfinished TLS handshakes are outside strangers' 64 MiB, but are bounded: 64 KiB each, for 10 s, on 8,192 connections. The page on security now says so.
