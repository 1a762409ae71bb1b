# Tests that changed with cluster version 8

A rolling upgrade is from 0.4.0 only, so replicas and gateways of 0.3.0 are refused, and the tests build 0.4.0 in its place. The cluster still serves at version 6, so that a cluster of 0.4.0 which was never raised can roll forward and back.

| test | change |
| --- | --- |
| `test_next_release.py`, the rolling upgrade's workload | each version is one higher |
| the two tests of a release that is too old | they offer version 6, where they offered 5 |
| `test_a_majority_raises_version_5…` | 0.3.0 used to run the fixture first, so that its copied directories counted. They are now trusted by hand. The assertions are the same |
| `test_a_roll_from_version_5…` | deleted. It rolled beside replicas of 0.3.0 |
| `backup_of_version_5_misses_a_later_shard` | 0.4.0 cannot stay at version 5, so it restores the fixture's own backup twice. All three shards are now later than the backup. The assertions are the same |
| `compressed_entries_wait_for_the_raise` | now `compressed_entries_outlast_a_roll`, since 0.4.0 compresses too. That version 6 never does is held by the simulator's `busy_entries_are_compressed_from_version_7_on…` |
| `replicas_together_refuse_a_crowd…`, `test_a_caller_is_told_to_try_later…` | stricter. Both had come to accept any newcomer that got in, because the limit is sometimes lifted. A replica now counts those that it lets in for that reason, and the tests demand that each is counted |
| `with_no_bug_on_the_tests_pass` | split in three, to run side by side |
| `a_key_that_two_lost_histories…` | pinned to version 7. `origins.rs` holds version 8's rule |
| `test_released_sdks.py`, `standby_outlives_every_replica`, the two `new_command_cannot…` | they use 0.4.0. **Nothing now runs 0.3.0's SDKs, or a roll at cluster version 6.** A tester did that roll by hand |
| `reboots_beside_a_dead_replica_under_load`, Helm's upgrade | their witnesses are on a second device, since one on the data's disk no longer lasts |
| `job_held_back_by_disks_blames_workers` | its job is saved before the disk fills, and its worker joins afterwards. A disk whose room is all promised to results now refuses the job. The assertions are the same |
| the planted bug in cancellation | moved into the table of attempts |

A review called the majority's test less strict, since it no longer shows that a majority counts by itself after an upgrade with everything stopped. It saw that by hand.

## The simulator's referee

Four of its rules were no longer the product's. Each exception is as narrow as the referee can see.

| it now allows | only if |
| --- | --- |
| a job to succeed with no result | a lost transaction that completes it was settled as committed |
| a job to start before an earlier one of its key | a lost transaction shows that the earlier one had started. That one then counts against the key's limit |
| an attempt to be free, though it was lost alone | a handler that had been asked to stop was still on that worker. It does not demand that it be free |
| an attempt of the lost cluster not to count | it began after the backup. That used to be inferred from the next attempt's number |

A review checked the first three. It found the second too loose, and the limit was added. It found the first a little loose, since it goes by the verdict's key and not its origin. Nobody else has checked the fourth.
