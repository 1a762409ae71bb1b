# The promise check on the fixes to wrong answers

The seeds [were named beforehand](promise-check-on-1ceb87d.md): **7311** for the merged work, and **7312** for its repeat after the last fix.
Every run used a debug build and that commit's own three SDKs, but for the upgrades, which begin on 1ceb87d and keep its SDKs.

**No run found lost work, a second effect or a wrong answer.** Every safety check that failed is traced below. The list before a release was not completed, for want of time, and of the long scenarios only `restore` had the cores to exit with 0.

## Seed 7311, on f89d886

**These runs give no verdict on timing.** Each had four cores of a machine whose load average was 120 to 340, and the first 56 incidents ran eight at a time. Each cell gives exit codes, in the order of the runs.

| what | standalone | embedded |
| --- | --- | --- |
| the 28 incidents for the fixes | 24 exited with 0 | 23 exited with 0 |
| of those, `shards_outlive_a_cluster_that_goes_back` | **1** | **1**; 0 once the check was mended; **1** with the old check again, to trace it |
| `keys_that_only_look_timed` | **1**; 0 once the check was mended | **1** |
| `upgrade_of_five_after_a_reboot` | 2 | 2; 0 with half as many beside it |
| `upgrade_of_three_after_a_kill` | 0 | 2; likewise 0 |
| `closed_until_reopened` | 3 | 0 |
| `one_of_five_is_reverted_with_its_witness` | 0 | 3 |
| 66 older incidents | 63 exited with 0, and three with 3 | not run |
| `fences` | 0 | **1**; 0 once the check was mended. One more run, to see the shard's log, failed as the first |
| `restore` | 2 and 2, in the set-up; 3 once the check was mended | 2: late faults |
| `upgrade` | not run | 2: late faults, and errors of up to 3.3 s |
| `members` | not run | 2: late faults |
| `faults` | 2: 6 of its 264 checks of the faults failed. Every promise held, in 624,160 final reads | not run |
| `overload`, `crowd`, `leader_loses_large_packets` | not run | not run |

The exits with 2 of the upgrades' incidents ran out of their 15 s for the final reads. Those with 3:

| | missed | the recorder's longest stall |
| --- | --- | --- |
| `closed_until_reopened` | a Python client that had just been started answered nothing for 10 s, and everything after that | 1.4 s |
| `one_of_five_is_reverted_with_its_witness` | a save took 5.2 s | 1.2 s |
| `minority_and_gateways_fail_together` | a save took 6.0 s, and an end 7.3 s | 0.8 s |
| `majority_fails_in_mixed_ways` | an error took 2.02 s, and one command outlived its deadline | 0.6 s |
| `retries_by_hand_lose_their_majority` | 12 commands outlived their deadlines | 2.9 s |
| `restore` | 77 errors took up to 3.1 s, on three machines whose recorders stalled for 1.0 to 1.4 s just then | 2.0 s |

## Seed 7312, on 9de21aa

That has the reviews' fixes, and the mended check. The load average was 47 to 170, and each run had four cores unless it says otherwise.

| what | standalone | embedded |
| --- | --- | --- |
| the 28 incidents for the fixes | all 0 | all 0 |
| `http_keys_across_a_restore`, `restore_owns_up`, `job_is_retried_by_many_hands` | all 0 | not run |
| `leader_loses_large_packets` | 0: 3.42 s at most | 0: 1.72 s at most |
| `restore`, as CI runs it, with seed 1 on eight cores | 0, with 46 of 46 forgeries caught | |
| `restore` | not run | 0 |
| `overload` | 2: late faults | not run |
| `upgrade` | 2: late faults | not run |
| `members`, `faults`, `fences`, `crowd`, the other older incidents | not run | not run |

In `leader_loses_large_packets` the recorder stalled for 0.12 s at most, against 0.9 and 1.7 s when it missed the 5 s on 1ceb87d. That points to starvation, but the seed and the build differ, and it has failed now and then before.

## Each failure of a safety check, traced

- **348 "jobs without a commit"**, in [an earlier run](../decisions/tests-in-lanes.md) whose record is gone, **were the check's.** A transaction that was never read back has no outcome, which passed for no commit.
  A sound record of `restore`, cut off at the restore, gave 322 of the same. With the check mended it gives none, and still fails as a broken record.
- **`outcome_unknown` for a request of 2,049 entries**, on 1ceb87d, **was true.** The gateway's log shows that its home failed 0.17 s into the call. The second replica's `invalid` speaks for one copy only, as [the protocol](../../docs/reference/protocol/README.md) says.
- **`shards_outlive_a_cluster_that_goes_back`: all five shards were quarantined, and applied nothing.** The incident waited 8 s for `applied`, which never comes, and counted on the state so far arriving 250 ms before the deadline. It got `outcome_unknown`.
  Our first guess was one stall, but the record showed none that long. **The cause is a small fault of Gavel's, which is still there:** `wait_ms` runs on the replica's uptime, and that leaves out every pause.
  On starved cores, waits of 3,000 and 7,750 ms took 3.6 and 9.1 s, and 3.4 and 9.1 s on 1ceb87d. The answer is true, but the SDKs' guides promise the state so far.
- **`keys_that_only_look_timed`: the check's.** It dated its keys 12 s ahead, and then sent 30 requests one by one. The jobs that later got `key_expired` were only 8.6 and 10.0 s ahead when they were sent, so were rightly forgotten. Each ran once.
- **`fences`: the check's.** Its impostor left the claim's `serial` out of `SessionOpened`. A shard now ignores work until its latest claim is answered, so it took nothing, good or bad.
- **`restore`'s set-up: the check's,** in part. Its mute worker did not claim again after a `Welcome`, and waited in vain when a starved gateway changed home.
  In the first of those runs, two mute workers also still had their sessions after 16 s, and two others lost theirs after about 16 s. That is the lease under congestion, and leases too run on uptime. Which it was is not proved, and that check is unchanged.

## What changed in the check, and why each is as strict

No limit, timing or seed changed. Nobody else has reviewed these.

| | |
| --- | --- |
| *jobs are enqueued only by a commit* | It passes over a transaction that may have been saved and was never read back, which fails *the record is whole* anyway. Unit tests show that a refused, aborted or absent one is still a breach |
| 2,049 entries | After `outcome_unknown` it is sent again on the same stream, twice at most, as the other bad requests are. It must still end as `invalid`, and leave no trace |
| the mute worker, and claims with wrong tokens | An unanswered claim is repeated after each `Welcome`, as the protocol demands |
| `shards_outlive_a_cluster_that_goes_back` | It waits for the decision. That must be an abort, or a commit that is applied with the right amount, as before |
| `keys_that_only_look_timed` | Each key is dated as it is sent |
| `fences` | The impostor names the claim that it grants |
