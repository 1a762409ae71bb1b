# The promise check on 1ceb87d, before the fixes to wrong answers

The seeds were named before any run: **7301** for the check as it stood at 1ceb87d, **7302** for the new incidents on 1ceb87d, and **7303** for trials of the new incidents on work in progress.
**7311** is kept for the merged work, and **7312** for its repeat after the last fix.

**No run here gives a verdict on timing.** All had four cores of a machine whose load average was 17 to 400, and the recorders waited for a core 55% to 87% of the time in the scenarios.

## The check as it stood, on 1ceb87d

A release build, seed 7301. Two scenarios ran side by side, which was too much for four cores. Each cell gives the exit code.

| what | standalone | embedded |
| --- | --- | --- |
| `fences` | 0 | 0 |
| `restore` | 2: late faults, and refusals over 2 s | 2: late faults |
| `overload` | 2: late faults, and one gap in the record | 2: late faults |
| `members` | **1**, as below; late faults, and refusals of up to 5.3 s | 2: late faults |
| `faults` | stopped within a minute, to free the cores | likewise |
| `crowd` | not run | not run |
| 68 incidents | stopped after 5, of which 3 exited with 2. Begun again and stopped after 30, of which 1 exited with 3 | 64 exited with 0, two with 2, and two with 3 |

- In `members`, a request with 2,049 entries got `outcome_unknown` and not `invalid`. Recorders stalled for up to 5.6 s in that run. The answer is true, and was not traced. No other safety check failed in any of these runs.
- Four of the exits with 2 were Python workers that had started no job within 20 s, at a load average of 200. In the one that was looked at, they did so later. The other, `majority_fails_in_mixed_ways`, ran out of time for its final reads, and missed the 2 s and the 5 s.
- `leader_loses_large_packets` missed the 5 s by both routes: 13.2 s for a save on embedded gateways, where the recorder stalled for 1.7 s, and 5.8 s for an end on standalone ones. It took 4.4 s in [the last check](promise-check-runs.md), so **run it on an idle machine before blaming the load.**
- `leader_hangs_as_two_fail` took 2.3 s for an error, on embedded gateways.

## The new incidents, on 1ceb87d

Seed 7302, on embedded gateways. Each exited with 1, but for `copy_from_a_smaller_group`, which only moved, and held. The upgrades went from 1ceb87d to itself.

| incidents | what they saw |
| --- | --- |
| `jobs_wait_for_a_late_shard`, `jobs_race_their_rows`, `jobs_wait_for_postgres` | 36 of 72, 129 of 900 and 12 of 24 reads found no row |
| `jobs_of_a_shard_that_accepts_its_loss` | all 6 jobs ran |
| `broken_workers_beside_sound_ones`, `jobs_crash_their_workers` | 138 of 450, and 30 of 30, sound jobs failed for good |
| `deployments_interrupt_long_jobs` | both retried jobs failed |
| `chains_of_retries` | five to seven open jobs in a chain, under other keys |
| `failed_jobs_outlive_their_retention` | all 10 were gone |
| `closed_until_reopened` | 276 of 966 answers denied or accepted a lost key, and some took effect twice |
| `reminders_across_a_restore`, `restore_beside_a_running_cluster` | every reminder was `lost`; both restores succeeded |
| both reverted replicas, `old_disks_pass_for_the_group_before_it_grew`, `files_beside_the_log_are_lost`, `a_copy_is_trusted` | each lost an acknowledged job in its first round, so later rounds were not seen to fail |
| `a_name_in_peers_was_never_added`, `a_group_of_one_is_asked_to_grow` | the cluster stayed down; it grew |
| `shards_outlive_a_cluster_that_goes_back` | all five kinds of shard were wrong, under the answer `applied` |
| `postgres_fails_over_and_back`, on standalone gateways | an applied transaction was missing |
| the three of `keys.py` | second effects; hashes and the SDKs' own keys refused; an empty key accepted. Two also ran out of time for their final reads |
| the other three of `upgrades.py` | only keys in another letter case |

`closed_until_reopened`, `upgrade_of_three_after_a_kill` and `a_group_of_one_is_asked_to_grow` were changed, and failed again on standalone gateways.
*No job starts before a shard hears of its commit* found 28 of 1,055 in the record of `overload` above. Every forgery was caught, but for one that cannot apply to a group of one, and is no longer planted there.

## On work in progress

Seed 7303, debug builds, and 1ceb87d's SDKs. Each build had only some of the fixes, so these runs test the check, and are no verdict on the merged work.

| build | exited with 0 | did not |
| --- | --- | --- |
| a7cccc9, with the upgrade only | `copy_from_a_smaller_group` | `upgrade_of_three_after_a_kill`: 1, for letter case and early jobs. `postgres_fails_over_and_back`: 1, because its cut lost a race with a sleep, which is now a gate. `restore`: 2, late faults |
| 068c745 | | `restore`: 2, late faults |
| jobs | 7 new incidents, `job_is_retried_by_many_hands`, and 5 older ones | `jobs_crash_their_workers`: 1, by the old count of attempts. Its record passes the new one. `upgrade_of_three_after_a_kill`: 1, for letter case. `retries_by_hand_lose_their_majority`: 3, with a stall of 4 s. The scenario `upgrade`, on embedded gateways: 2, late faults, and no broken promise in 53,000 keys |
| restores and keys | 7 new incidents, and 8 older ones | `reminders_across_a_restore`: 1, for an early job. `restore`: 1, by the old rule for old keys |
| old disks | 7 new or moved incidents, and `group_changes_as_leaders_stall` | `a_group_of_one_is_asked_to_grow`: 1, because it also forbade `replace`, which nothing promises. Without that part, it exited with 0 |
| shards | `postgres_fails_over_and_back` | `shards_outlive_a_cluster_that_goes_back`: 1. The stock shard and both PostgreSQL modes held. **Rust's and Go's shards on 1ceb87d's SDKs still apply another's payload** |

[The runs on the merged work](promise-check-on-the-fixes.md) came later. Until then, these were never seen to pass, for want of a build with all their fixes: `deployments_interrupt_long_jobs`, `reminders_across_a_restore`, `upgrade_of_three_after_a_kill` and `shards_outlive_a_cluster_that_goes_back`.
No scenario exited with 0 here but `fences`, and no run used the new SDKs.

## What changed in the older checks, and why each is as strict

| | |
| --- | --- |
| `restore` | The empty replicas start once the first has, since `restore` refuses while they answer. `reopen` follows at once, and has 12 s in the timetable. Those 12 s count as an outage, as they did when `restore` took them. Any unknown key may get `key_expired` until then, and a known one still may not |
| incidents with a restore | They reopen before they go on. `clients_with_wrong_clocks` resends every key before that, and afterwards those up to 9 s ahead. Keys that are further ahead used to be refused, and are now promised nothing after `reopen` |
| a key that is too old | It was older than the cluster, and such a key is now kept like a hash. The scenarios and `slow_first_leader` now send one that the cluster could once have taken, and still demand `key_expired` |
| `copy_from_a_smaller_group` | The group grows on the old release, and its first disk returns after the upgrade |
| `group_changes_as_leaders_stall` | The first `add` ends before the leader is paused, since it needs every voter. The 40 repeats must still succeed, and do no harm later. A first `add` that meets a paused leader is left to `members` |
| retries by hand | A retry's start is known by the first job's key. The worker is away while 40 hands retry, since a retry that had failed would rightly be retried again |
| attempts | This one is weaker, as the promise is. A job may start once more for each attempt whose worker may have been lost, and a failed one may have more attempts than `max_attempts`. An at-most-once job is judged as before. A new forgery adds one attempt too many |
| a key that was never read back | It fails the run as a gap in the record, and no longer also as a transaction that applied wrongly |
