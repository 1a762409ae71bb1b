# The promise check after the redesign for speed

The seeds were named before any run: **7322** for the merged redesign, and **7323** for `faults` after the last fixes. CI's scenario keeps its seed, 1.

**No run found lost work or a second effect.** Every safety check that failed is explained below.
All had four cores of a 32-core machine. Those with seed 7322 shared them with each other and with compilers, so they give no verdict on timing.
Not run: `crowd`, the other route of `restore`, `upgrade`, `overload` and `members`, and the incidents that are not named here.

## Scenarios

| scenario | route | seed | build | load average | exit | final reads | forgeries caught | what failed |
| --- | --- | --: | --- | --- | --: | --: | --: | --- |
| `restore`, as in CI | standalone | 1 | about e1401f5, debug | 144 to 236 | 3 | 280,730 | 46 of 46 | 35 of 2,418 errors were late, taking up to 2.8 s |
| `faults` | embedded | 7322 | 2508c99, release | 307 to 704 | 2 | 711,635 | 48 of 48 | 5,059 of about 142,000 keys were not read back from everywhere. 25 of 2,010 errors took up to 2.7 s |
| `upgrade` | standalone | 7322 | the same | 332 to 704 | 3 | 411,330 | 47 of 47 | 618 of 2,630 errors took up to 7.1 s. Nothing was saved for 6.6 s at the upgrade. Healthy workers lost 23 jobs |
| `fences` | both | | the same | about 480 | 0 | | 2 of 2 | |
| `overload` | embedded | 7322 | the same | 354 to 509 | 3 | 251,355 | 48 of 48 | 42 of 1,295 errors took up to 3.4 s |
| `members` | standalone | 7322 | the same | 186 to 509 | **1** | 422,780 | 49 of 49 | Two jobs "started too often". 435 of 1,014 errors took up to 9.5 s |
| `faults` | standalone | 7323 | e6af379, debug | 55 to 89 | 0 | 783,775 | 50 of 50 |  |
| `restore`, as in CI | standalone | 1 | e6af379, debug | 84 to 171 | 3 | 206,990 | 46 of 46 | 56 of 2,044 in *writes are refused within 2 s* |

- **The two jobs in `members`** had `max_attempts` of 2, and started three times. Both first attempts were among hundreds sent to `worker-probe-2`, whose recorder stalled for 3.8 s. The leader logged its loss before the second attempts began.
  Such an attempt [does not count](../../docs/internals/placement.md#a-job-that-kills-its-worker), so Gavel was right. The check allows for it only if the worker hears of its loss within a lease. This one heard 16 s later, when it next claimed, and we did not trace why no sooner.
  The check is unchanged. It should go by the session of the dispatch, and not by time.
- **The keys that were not read back.** Three recorders used up their fixed 120 s on the shards. None of their reads of replicas had failed. A timetable that waits makes the load last longer, and so leaves more to read in the same time.
  That can fail CI too, though the first `restore` needed only about 44 s.
- **The late errors.** With seed 7322, each one's recorder stalled meanwhile for longer than the error was late. In the first `restore`, each one's stalled for 1 s or more.
- **CI's command has still not been seen to exit with 0.** In both runs every late error came in the first step, as `gateway-1` was cut off under the first burst of load. In the second, which ran beside the checker of `faults`, each one's recorder stalled for longer than the error was late.
- **The 6.6 s.** One replica's log shows 1.6 s of copying keys, 2.8 s until it was admitted, and 2.4 s more until 32,487 keys were imported, with an election meanwhile. Requests wait for both steps, so a long history will pass 5 s on an idle machine too.
- **The 23 jobs** were on all six workers, and began within 3 s, around a stall of 3.8 s. We infer that the workers were starved as well.

## Incidents, with seed 7322

These 25 exited with 0, and caught every forgery. The four new ones and `laggards_fetch_keys_from_each_other` ran on 2508c99's release build, and the rest on d3d37e8's debug build. The upgrades had 1ceb87d's Go and Python SDKs, but a recent Rust one.

| standalone | embedded |
| --- | --- |
| `chain_of_backups_is_restored`, `every_disk_is_nearly_full`, `laggards_fetch_keys_from_each_other`, `flipped_bit_in_the_key_store`, `bare_majority_returns_from_a_power_cut`, `upgrade_of_three_after_a_kill`, `files_beside_the_log_are_lost`, `disks_are_trusted_after_a_power_cut`, `cancellation_in_doubt`, `one_field_differs`, `restore_owns_up`, `results_are_awkward` | `keys_rot_on_every_replica`, `batches_across_failovers`, `flipped_bit_in_the_log`, `saves_wait_for_their_syncs`, `old_disk_beside_a_lasting_witness`, `old_backup_is_restored_by_the_new_release`, `upgrade_of_five_after_a_reboot`, `full_disk`, `requests_that_arrive_late`, `keys_that_collide`, `keys_in_either_letter_case`, `jobs_race_their_rows`, `hung_leader` |

**A mistake.** Before those we ran eight at once, beside two scenarios, and gave that up after three minutes. `restore_beside_a_running_cluster` and `http_keys_across_a_restore` passed, and eight were stopped with no verdict. These six never got through their set-up:

| incident | exit | |
| --- | --: | --- |
| `elections_recur` | 2 | its gateways were not seen to serve within 20 s |
| `majority_fails_in_mixed_ways` | 2 | the Python agent gave no answer in 25 s |
| `minority_and_gateways_fail_together`, `leader_loses_large_packets`, `every_link_loses_packets`, `leader_hangs_as_two_fail` | 1 | *all work finishes* failed. The jobs of the Python workers were still open, and only 6 to 8 of the 9 workers had joined |

## The new incidents, for D95 to D100

Their first runs, embedded on 2508c99, all exited with 1. Each time the check was wrong. Their author corrected them, and nobody else has reviewed that.

| what failed | why | now |
| --- | --- | --- |
| every result differed, in `chain_of_backups_is_restored`, `keys_rot_on_every_replica` and `every_disk_is_nearly_full` | the agents give a result as JSON, with its quotes | it is compared as JSON, still whole |
| 4 of 36 bad calls in `batches_across_failovers` got `outcome_unknown`, and not `invalid` | the protocol demands that once a try has been lost with its stream | either is allowed. Every sound call must still succeed |
| `verify` passed an incremental backup without the whole one | its help allows that, and it says that a restore needs the earlier ones | it must say so, and `restore` must refuse such a chain |

So a script that looks only at the exit code of `verify` does not learn that a chain lacks its first backup.

Each of the three new checks failed when one answer in a sound record was changed by hand: a finished key taken for new, a result in another call's place, and new work that stayed refused.

## Review of [the timetable that waits](../decisions/a-timetable-that-waits.md)

2e5b480, c583095 and a93e2fa were read by a reviewer who wrote neither them nor the product. Of c583095, only its change to the verdict was.

- **It is as strict.** No fault's length, order or victim changed, nor any limit. Each fault must now happen, and last its whole time. The final read of a shard is repeated only while it gets no answer, within the old deadline.
  da19681's change to `flipped_bit_in_the_key_store` is stricter: it allows no stop, where it allowed two.
- **Two things are milder,** as that entry says. A storm thins out on a slow machine. A recovery or a `cluster lead` can take up to a minute and only show in the summary; no promise bounds either.
- **We found no deadlock.** A moment waits only for strictly earlier ones. A wait on the board ends after 600 s, and one recorder's failure ends the others. That also ends the one loop with no bound, in `lose_all`.
- **It can still miss its plan** if a victim does not lead within a minute, or if `reopen` fails ten times while the restore, which it does not wait for, is under way. We saw neither in `restore`.
- **A slow machine can still fail CI:** with 3 if a recorder stalls for about a second in an outage, and with 1 if congestion stretches the mute worker's lease to the four that it waits.
