# Tests that were changed with cluster version 7

These tests were changed while the rules for attempts and restores changed, most after they had failed. Somebody who wrote none of them compared c8a23d32 with 0.3.0 (f0df193d).
**This was by reading alone: nothing was built or run,** and none of the changes below had been made when it was written.

None asserts anything that the documents deny. Seven are looser than they need be.

## Looser than before

| test | what now gets through | the change |
| --- | --- | --- |
| `may_have_lapsed_under` in `promises/check/sessions.py` | It needs no sign of a lapse: only an attempt that was not settled, and a claim with no job both sent and settled in the 4 s before it. A probe claims every 5 to 20 s, and after each outage. So on a quiet probe, a cluster that dropped a live worker's attempt for free is excused, as is a failure whose settlement was lost with its stream. 0.3.0 needed the cluster's word that the session had ended | Record each replica's "a worker has fallen silent" line as an event. Excuse only if one names that worker between the two starts, give or take `SKEW_S`. [All 35 cases](../runs/promise-check-of-attempts.md) had one. Add a forgery that has a claim and no such line |
| the planted cut-off for keys | It was moved past `.max(by_restore)` because every restore had a checked time. dfd133e4 undid that, and `crates/sim/src/restore.rs` is as in 0.3.0. The new bug is wrong in checked restores too, so it is easier to catch | Revert 0168578e, and run that bug |
| the patience of the lab's read-back | It had 120 s in all, and now goes on while one job is read in each 120 s. A job that is not read still fails the run. [The hunt](../bugs/jobs-were-never-read-back.md) found that this limit was not the cause | In `ControlLoad::finish`, put `rig.wait(START_WITHIN, \|_\| read.is_finished())?` back in place of the loop. Keep the wait for the senders |
| the lab's count of keys | At version 7 it is exact, but for tries that failed. At version 6 no change leaves a record, yet each counts as in doubt, so that many unknown keys pass. That reaches runs of 0.3.0's servers | Read the cluster version in `finish` too. If it is still under 7, set `changes_sent` to 0 |
| the Rust agent's worker | With one thread, no conformance test has handlers in parallel, or a connection that dials before it moves to the session thread. Any program under `#[tokio::main]` can do both. The dead first stream is the SDK's own doing (`crates/sdk/src/connection/driver.rs`), and users still get it | Give the agent its two threads back. Either the SDK dials only at a connection's first use, or the tests that count streams leave out a first one that the agent closed before any claim |
| `programs_end_with_their_attempts` | The 20 s for the job that times out now begin only once the killed worker's job is freed, about a lease later | Await `is_freed` and the `await_end` calls in one `asyncio.gather` |
| two assertions about dropped results | They date from when the note had left `result`, and check only the flag. The others check both | In `crates/cli/tests/e2e/workers.rs`, put back `assert_eq!(long.result, "gavel: result dropped: the program printed over 65536 bytes")`. In `sdk/conformance/test_endings.py`, put back `job.result.startswith(b"gavel: result dropped")` |

All of those changes were then made, but for the Rust agent's, which is open. The lost lease may be logged up to a lease before the first start, since a probe that has stalled notes its start late. The leftover process sleeps for 20 s.

## As strict

| test | why |
| --- | --- |
| both of `worker_dies_as_followers_*`, `elections_recur`, `deadlines_on_slow_disks` | The job has started and its worker had SIGKILL, so only the lease's end can make it `waiting`. The limits are still 15 s. That a last attempt then fails is now in `dead_workers_are_waited_for`, which has two failovers but no slow disk |
| `http_workers_keep_to_the_rules` | Two takes of 3 s see whatever one of 6 s would, since a job that was released between them would wait. `lost` after a lapse is now in `dead_workers_are_waited_for` |
| the controls' shard | Each keyed commit is still noted at least 3 ms late, and before it is acknowledged. It no longer has a backlog, which used to lengthen that by accident |
| `background_process_fails_the_job` | `sleep 100` would now rightly hold the job, and 12 s outlasts the 11 s after which the bug failed it. That margin is only 1 s: `sleep 20` would fit the case's 30 s |
| `restore_closed` | `--now --trust-now` makes the plan that `--now` made in 0.3.0. `a_restore_needs_the_old_replicas_stopped_and_a_second_clock` has all three forms |
| `a_stray_waits_for_the_shards_that_it_names_through_a_second_restore_too` | It is new since 0.3.0. The refusal must name `late`, which only a prepare's context can. The next test holds the wait for every known shard |
| `a_bare_cancellation_names_the_retry_and_does_not_end_it` | It is new too, and checks both answers and that the last retry still waits, as the protocol says. Following a chain is checked over HTTP, by the command and in each SDK |

## The wait for an election

[That change](../bugs/a-refused-candidate-held-up-the-election.md) was read too, and no harm was found. It only ever shortens a wait, and only for a replica that has campaigned twice and has not voted in the new term.

| case | why it holds |
| --- | --- |
| slow disks | The refuser must store the new term, and `wait_for_disks` runs before each campaign, while its own disk or a voter's is busy |
| long distances | The rival needs a round trip from its request to its first entry. It is given two round trips to a majority, and 150 ms |
| a full network | Queues are not in that allowance, so the refuser may ask for pre-votes early. But it needs a round trip for those, which the rival's first entry beats if delays are even. If the refuser's links are much quicker than the rival's, it can spoil an election that it used to sit out. It then has the better log and a majority's pre-votes |
| two refusers | Both can be cut to the same instant, with no jitter. `give_way_to_campaign` breaks that tie |
| longer with no leader | No wait grows, and the back-off keeps its bound. A rival that opens terms less than 150 ms apart could still hold the refuser back, but its own back-off soon ends that |

The new test would pass without the rival's 150 ms, so nothing holds that part. A case for it: open a term just before the refuser's wait ends, and see that it asks for nothing in the next 150 ms.
