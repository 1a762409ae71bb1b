# Every run of the promise check

Add each run of [`promises/run`](../promises/README.md) here as it came, failed ones too. Name the seeds before running.

## 2027-01-02

The seeds were 2701 and 2702 for e58a434, and 2703 for the fixes. Each scenario ran by itself on four cores, and incidents four at a time.
**The machine was shared with builds and other tests throughout,** with a load average of 25 to 125 on 32 cores. That excuses no breach of safety, and can cause one of timing. `crowd` needs an idle machine, and is not among these.

### The incidents on e58a434

A release build, seed 2701, through standalone gateways. **34 of the 40 broke a promise,** each by the bug that it was written for.

| what failed | incidents |
| --- | --- |
| saved work was lost | `old_directory_with_its_witness`, `copy_from_a_smaller_group`, `copy_from_just_after_a_restore`, `flipped_bit_in_the_log` |
| a transaction was applied on one shard alone | `shard_accepts_its_loss`, `postgres_is_reloaded`, `postgres_fails_over` |
| work ran twice | `newcomer_formatted_by_mistake`, `clients_with_wrong_clocks`, `delayed_job_across_a_restore` |
| a wrong answer | `cancellation_in_doubt`, `keys_that_collide`, `one_field_differs`, `fast_first_leader`, `slow_first_leader` |
| a record or a backup was lost, or of no use | `lost_job_outlives_its_retention`, `overlapping_backups`, `backup_under_a_fast_leader`, `restore_under_a_fast_clock` |
| something stayed stuck | `flipped_bit_in_the_key_store`, `follow_ups_on_a_full_queue`, `deadlines_on_slow_disks`, `largest_payload_on_a_thin_link` |
| clients waited over 5 s | `hung_follower`, `one_slow_disk`, `all_disks_slow`, `removal_beside_a_hung_disk`, `many_waiters` |
| healthy workers lost jobs | `gateway_is_cut_off_and_freezes`, `many_large_payloads`, `worker_dies_in_an_outage` |
| both of the last two | `follower_that_cannot_send`, `large_packets_are_lost`, `addresses_stay_dark` |

These six held, so their checks have been seen to fail only on forged records, or in other incidents: `hung_leader`, `full_disk`, `later_leaders_with_wrong_clocks`, `restore_under_a_slow_clock`, `requests_that_arrive_late` and `tokens_are_revoked`.

Three earlier runs, while the incidents were being written, count for nothing. In one the rig did not start. In one, of four incidents at seed 1, three failed as above and `requests_that_arrive_late` held.
In the third, of all forty, another build replaced the binary after 40 s. After that one, `one_slow_disk` was changed to slow its disk 2 s before the leader dies, since it had held with 4.9 s.
