# The outside check of 0.2.0

By a model that wrote none of the code, on the release build of 86a660f7. The seeds were named first: **8401** for the scenarios, **8402** for the incidents, **8403** and **8404** for the crowds. No run was repeated.
Up to seven scenarios shared 20 cores, and twelve incidents another 12, at a load average of up to 541. Then the crowds and the full-size faults each ran alone.

**No run found lost work, a second effect or a wrong outcome.** Ten of twelve scenarios' runs passed, and 166 of 169 runs of the 133 incidents. Both crowds failed on timing.

## What failed

| run | what happened | why |
| --- | --- | --- |
| `minority_and_gateways_fail_together` | 33 calls took over 5 s, and a save up to 7.28 s | **A bug.** One follower was dark, and the leader lost its large packets. It kept its epoch until the fault ended. The recorder stalled for under 10 ms meanwhile. The three sound followers each lost touch with it, but in turns of under 2 s, and an election needed all three. Probably each new connection passes a few small packets, and so renews their trust |
| `crowd` | 3 of 2,321 errors were late, taking up to 2.54 s | All were over HTTP at one gateway, and ended together. Its queue dropped packets in the run, so lost packets are likely. The machine was not starved |
| `crowd_at_the_limit` | 957 were let in, so the limit held. But 24 of 1,143 refusals were late, taking up to 9.65 s | Not found. It also failed the old demand for a shortage, below. Six searches for a gateway took over 5 s, and one 16.21 s, which is only reported |
| `members` | 104 of 2,157 errors were late, taking up to 4.51 s | Starvation is likely, and not shown: a recorder stalled for 3.99 s. This route failed in the last check too, and needs a run on an idle machine |
| `faults` | 5 of 3,674, taking up to 2.07 s | Starvation is likely: a recorder stalled for 1.79 s |
| `follow_ups_on_a_full_queue`, `dead_shards_and_unserved_queues` | "the queue never filled" and "nothing was refused". Both were cut short with jobs that no worker served, hence their exit code | They lower only `--backlog-mib`, and the shelf now takes the rest. **What they stage is unchecked** until they fill the shelf too |

## At full size

`scripts/full-size-faults` was given the same binaries, in place of its own build.

| | |
| --- | --- |
| `leader-stall` | passed, with 12,714 undelivered decisions and 64,109 fenced items |
| `orphan-suffix` | passed, with 20,002 orphans on disk |
| `retry-storm` | failed as expected: its p99 before the laggard was 314 ms, against 100. The rest was met |
| `crowd_at_the_limit` | failed, as above. It now has a mark |

## One change to the check

Nobody but its author has reviewed it. `crowd_at_the_limit` demanded that most of each replica's packets wait over the whole run. The limit exists to prevent that, so the demand held only while it leaked.

Now most of each replica's packets must wait while the crowd arrives, and in each of ten crowded seconds. Both demands are new. The queue of each replica that outlives a majority must overflow.
The shares of the whole run and of all crowded seconds are no longer demanded, nor an overflow on the other replicas. No load, limit on packets or promise changed, and `crowd` keeps the old rule.

The rule was drawn from the record of seed 7505, before that of 8404 had been looked at. Both records meet it, and their forgeries are caught. The late refusals still fail 8404's.

## Changed tests, reviewed by reading

| | |
| --- | --- |
| the crowd's `_on_refusal` | Excusing only `too_large` is stricter. Stopping at `holds_everywhere` follows the protocol, and a refusal with room to spare still fails the count |
| the retry budget | as exact as before, at the new documented rates |
| the loops | One test was reversed with the design, and now uses a real loop. The limit for pacing moved, and is tested on both sides |
| the embedded limit, homes and the throttle | no weaker. Naming the cluster is now refused, on purpose |
| the lab's count of keys | exact, but for a flood's unanswered calls |
| the corrections to the outbox's and HTTP workers' incidents | sound: `turns` meets the same check of order as `line`, and both error codes are now demanded |

Reading 672d4062..92807d5b found no way to stop service. The throttle leaves each gateway 64 KiB, and lets go when the replica's own applier is under 60% busy.
So a far slower home can hold a full cluster to about that share. A gateway that has just fled several homes waits up to 16 times as long to leave the next.

## Every run

These are the exit codes.

| | seed | standalone | embedded |
| --- | --: | --: | --: |
| `faults` | 8401 | 0 | **3** |
| `fences` | 8401 | 0 | 0 |
| `members` | 8401 | **3** | 0 |
| `overload` | 8401 | 0 | 0 |
| `restore` | 8401 | 0 | 0 |
| `upgrade` | 8401 | 0 | 0 |
| `crowd` | 8403 | **3** |  |
| `a_copy_is_trusted` | 8402 |  | 0 |
| `a_deep_queue_gets_many_workers` | 8402 | 0 | 0 |
| `a_group_of_one_is_asked_to_grow` | 8402 | 0 |  |
| `a_name_in_peers_was_never_added` | 8402 |  | 0 |
| `a_shard_is_removed` | 8402 |  | 0 |
| `a_zone_gains_a_majority` | 8402 | 0 | 0 |
| `aborts_have_many_causes` | 8402 | 0 |  |
| `aborts_race_votes` | 8402 | 0 |  |
| `adapters_are_replaced` | 8402 |  | 0 |
| `addresses_stay_dark` | 8402 | 0 |  |
| `all_disks_slow` | 8402 | 0 |  |
| `attempts_end_without_a_verdict` | 8402 |  | 0 |
| `backup_under_a_fast_leader` | 8402 |  | 0 |
| `bare_majority_returns_from_a_power_cut` | 8402 | 0 | 0 |
| `batches_across_failovers` | 8402 | 0 |  |
| `broken_workers_beside_sound_ones` | 8402 |  | 0 |
| `bulk_changes_across_failovers` | 8402 | 0 | 0 |
| `cancellation_in_doubt` | 8402 | 0 |  |
| `chain_of_backups_is_restored` | 8402 |  | 0 |
| `chains_of_retries` | 8402 |  | 0 |
| `clients_with_wrong_clocks` | 8402 | 0 |  |
| `closed_until_reopened` | 8402 | 0 |  |
| `copy_from_a_smaller_group` | 8402 | 0 | 0 |
| `copy_from_just_after_a_restore` | 8402 |  | 0 |
| `dead_shards_and_unserved_queues` | 8402 | **1** |  |
| `deadlines_on_slow_disks` | 8402 | 0 |  |
| `delayed_job_across_a_restore` | 8402 | 0 |  |
| `deployments_interrupt_long_jobs` | 8402 | 0 |  |
| `disks_are_trusted_after_a_power_cut` | 8402 |  | 0 |
| `each_zone_is_lost_in_turn` | 8402 | 0 | 0 |
| `elections_recur` | 8402 | 0 | 0 |
| `every_disk_is_nearly_full` | 8402 |  | 0 |
| `every_link_loses_packets` | 8402 | 0 | 0 |
| `expired_keys_leave_the_disk` | 8402 | 0 |  |
| `failed_jobs_outlive_their_retention` | 8402 | 0 |  |
| `fast_first_leader` | 8402 |  | 0 |
| `files_beside_the_log_are_lost` | 8402 | 0 |  |
| `flipped_bit_in_the_key_store` | 8402 |  | 0 |
| `flipped_bit_in_the_log` | 8402 | 0 |  |
| `follow_ups_on_a_full_queue` | 8402 |  | **1** |
| `follower_that_cannot_send` | 8402 | 0 |  |
| `full_disk` | 8402 |  | 0 |
| `gateway_is_cut_off_and_freezes` | 8402 | 0 |  |
| `group_changes_as_leaders_stall` | 8402 | 0 |  |
| `http_keys_across_a_restore` | 8402 | 0 |  |
| `http_workers_across_a_restore` | 8402 | 0 | 0 |
| `http_workers_across_failovers` | 8402 | 0 | 0 |
| `http_workers_keep_to_the_rules` | 8402 | 0 | 0 |
| `hung_follower` | 8402 | 0 |  |
| `hung_leader` | 8402 |  | 0 |
| `job_is_retried_by_many_hands` | 8402 | 0 |  |
| `jobs_crash_their_workers` | 8402 | 0 |  |
| `jobs_of_a_shard_that_accepts_its_loss` | 8402 | 0 |  |
| `jobs_race_their_rows` | 8402 | 0 |  |
| `jobs_wait_for_a_late_shard` | 8402 |  | 0 |
| `jobs_wait_for_postgres` | 8402 |  | 0 |
| `keyed_jobs_across_failovers` | 8402 | 0 | 0 |
| `keyed_jobs_on_the_shelf` | 8402 | 0 | 0 |
| `keys_are_rotated_and_nodes_restarted` | 8402 | 0 |  |
| `keys_in_either_letter_case` | 8402 | 0 |  |
| `keys_rot_on_every_replica` | 8402 | 0 |  |
| `keys_that_collide` | 8402 |  | 0 |
| `keys_that_only_look_timed` | 8402 |  | 0 |
| `keys_that_sdks_make_under_wrong_clocks` | 8402 |  | 0 |
| `laggards_fetch_keys_from_each_other` | 8402 | 0 | 0 |
| `large_packets_are_lost` | 8402 |  | 0 |
| `largest_batches_across_failovers` | 8402 | 0 | 0 |
| `largest_payload_on_a_thin_link` | 8402 |  | 0 |
| `later_leaders_with_wrong_clocks` | 8402 |  | 0 |
| `leader_hangs_as_two_fail` | 8402 | 0 | 0 |
| `leader_loses_large_packets` | 8402 | 0 | 0 |
| `leaders_clock_jumps` | 8402 | 0 |  |
| `lost_job_outlives_its_retention` | 8402 |  | 0 |
| `majority_fails_in_mixed_ways` | 8402 | 0 | 0 |
| `many_large_payloads` | 8402 | 0 |  |
| `many_waiters` | 8402 |  | 0 |
| `minority_and_gateways_fail_together` | 8402 | **3** | 0 |
| `newcomer_formatted_by_mistake` | 8402 | 0 |  |
| `nobody_reads_the_logs` | 8402 |  | 0 |
| `old_backup_is_restored_by_the_new_release` | 8402 | 0 | 0 |
| `old_directory_with_its_witness` | 8402 | 0 |  |
| `old_disk_beside_a_lasting_witness` | 8402 | 0 | 0 |
| `old_disks_pass_for_the_group_before_it_grew` | 8402 |  | 0 |
| `one_field_differs` | 8402 | 0 |  |
| `one_name_stands_for_every_endpoint` | 8402 | 0 |  |
| `one_of_five_is_reverted_with_its_witness` | 8402 | 0 |  |
| `one_of_three_is_reverted_with_its_witness` | 8402 |  | 0 |
| `one_slow_disk` | 8402 |  | 0 |
| `one_token_floods_a_gateway` | 8402 | 0 | 0 |
| `outbox_across_crashes` | 8402 | 0 | 0 |
| `outbox_across_restores` | 8402 | 0 | 0 |
| `outbox_database_fails_over` | 8402 | 0 | 0 |
| `overlapping_backups` | 8402 |  | 0 |
| `postgres_fails_over` | 8402 | 0 |  |
| `postgres_fails_over_and_back` | 8402 |  | 0 |
| `postgres_is_reloaded` | 8402 |  | 0 |
| `priorities_slots_and_backoff` | 8402 | 0 |  |
| `programs_end_with_their_attempts` | 8402 |  | 0 |
| `queues_keep_their_limits` | 8402 | 0 | 0 |
| `reminders_across_a_restore` | 8402 |  | 0 |
| `removal_beside_a_hung_disk` | 8402 |  | 0 |
| `requests_come_from_a_later_release` | 8402 |  | 0 |
| `requests_that_arrive_late` | 8402 | 0 |  |
| `restore_beside_a_running_cluster` | 8402 | 0 |  |
| `restore_owns_up` | 8402 |  | 0 |
| `restore_under_a_fast_clock` | 8402 |  | 0 |
| `restore_under_a_slow_clock` | 8402 | 0 |  |
| `results_are_awkward` | 8402 | 0 |  |
| `retries_by_hand_lose_their_majority` | 8402 |  | 0 |
| `saves_wait_for_their_syncs` | 8402 |  | 0 |
| `schedules_across_a_restore` | 8402 | 0 | 0 |
| `schedules_across_failovers` | 8402 | 0 | 0 |
| `sdk_shards_are_killed` | 8402 |  | 0 |
| `sdks_meet_the_limit` | 8402 |  | 0 |
| `shard_accepts_its_loss` | 8402 |  | 0 |
| `shard_is_taken_to_be_gone` | 8402 | 0 |  |
| `shards_outlive_a_cluster_that_goes_back` | 8402 | 0 |  |
| `shelved_jobs_are_restored` | 8402 | 0 | 0 |
| `shelved_jobs_outlive_their_replicas` | 8402 | 0 | 0 |
| `slow_first_leader` | 8402 | 0 |  |
| `slow_jobs_share_a_worker` | 8402 | 0 |  |
| `the_shelf_fills` | 8402 | 0 | 0 |
| `ticks_are_missed_in_outages` | 8402 | 0 | 0 |
| `tokens_are_revoked` | 8402 |  | 0 |
| `tokens_keep_to_their_queues` | 8402 | 0 | 0 |
| `transactions_have_only_jobs` | 8402 |  | 0 |
| `unanswered_keys_across_restores` | 8402 | 0 | 0 |
| `upgrade_of_five_after_a_reboot` | 8402 | 0 | 0 |
| `upgrade_of_three_after_a_kill` | 8402 | 0 | 0 |
| `worker_dies_as_followers_fail_and_the_leader_changes` | 8402 |  | 0 |
| `worker_dies_as_followers_fail_in_turn` | 8402 | 0 |  |
| `worker_dies_in_an_outage` | 8402 | 0 |  |
| `workers_nap_through_elections` | 8402 |  | 0 |
