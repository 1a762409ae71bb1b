# The outside check of branches and confirming takes

[The check](../../promises/README.md) was run by somebody who wrote none of the product. Results are as they came.

## New incidents

These ran on a debug build of eda92203, on four cores that they shared, in a machine of 32 at a load average of 80 to 160.

| incident | seed 1 | seed 2, embedded | seed 3, both routes |
| --- | --- | --- | --- |
| `branches_across_crashes` | passed, standalone | passed | passed |
| `branches_across_a_restore` | passed, standalone | passed | |
| `takers_vanish_before_they_confirm` | passed, standalone | passed | |

A run of the first has about 700 keys on two servers. The oldest branch that a dead or frozen application left lasted 8.5 s, of the 12 allowed.
In the last, 99 to 120 attempts were never confirmed, and each of the 150 jobs started once and succeeded.

| planted fault | caught by |
| --- | --- |
| the SDK commits its branches after `key_reused` | 41 keys that were torn or committed twice, and three other checks |
| the SDK rolls back after an unknown outcome | **nothing at first.** Then, by both routes: commits with no rows, and one torn key |
| the second database's branches are rolled back while the cluster is lost | 7 torn keys |
| takes leave out `confirms`, as if the server ignored it | 49 of 150 jobs that never ran |

The second was missed because the replicas stood still for only a quarter of a second, so almost no deadline passed with a submission on its way. The incident now begins with four longer stalls.
Seed 2 showed another gap: the frozen applications had submitted all their branches, so none woke to find one rolled back. They are now frozen again until one has not.

## Older incidents, on the same build

Eight ran at once on those four cores, at a load average of up to 235, with seed 4 and standalone gateways. The recorder stalled for up to 4.9 s. That was too many.

| | |
| --- | --- |
| passed | `files_beside_the_log_are_lost`, `old_disk_beside_a_lasting_witness`, `flipped_bit_in_the_log`, `full_disk`, `disks_are_trusted_after_a_power_cut`, `laggards_fetch_keys_from_each_other`, `every_disk_is_nearly_full`, `a_burst_fills_every_disk` |
| late | `bare_majority_returns_from_a_power_cut`, by up to 4.7 s, and `keys_are_rotated_and_nodes_restarted`, by 1.5 s |
| cut short | `one_token_floods_a_gateway`: the flood got `no_quorum`, and was hardly shed. With two at once, it passed by both routes |
| a wrong answer | `http_workers_keep_to_the_rules`: a take that was to hang up got the next job |

The last was the recorder's fault. Its record has that take's answer, so it had never hung up: Python 3.11's `wait_for` swallows a cancellation that comes just as a connection opens.
`tests/test_http.py` shows that, and `wire/http.py` no longer uses it. No limit or assertion changed.

The scenario `overload` then passed through standalone gateways, with 64,710 keys. Its longest gap was 0.62 s, and its slowest refusal 0.15 s.

**The TypeScript SDK** took Go's place for half of those eight lanes, by a change to `rig/sdks.py` that was not kept. No safety check failed.
It passed `handlers_outlast_their_timeouts`, `unanswered_keys_across_restores`, `workers_return_with_results`, `late_results_meet_later_attempts`, `jobs_wait_for_a_napping_worker` and `keyed_jobs_across_failovers`.
In `batches_across_failovers` and `minority_and_gateways_fail_together` the last reads ran out of time, and the latter was late for more than one SDK, by up to 5.6 s.

`rolling` passed from 0.3.0 to that build, through embedded gateways, with a longest gap of 0.98 s.

## After the last fixes: abe9da1d, a release build, seed 60

The three new incidents passed by both routes.

A recorder in Python makes a few hundred keys a second, far short of the brief's 45,000. So `faults` ran with a second, unrecorded load on the same cluster: `gavel-lab`'s `load`, `shards` and `workers`,
with the mix of `tallowbrook-peak`, 600 shards, 2,000 workers and 400 clients. A copy of the check renamed its own shards and workers, and left the log and snapshots at their default sizes. Only the check's own keys were judged.
A trial of that set-up on the debug build, at a hundredth of the rate, broke no promise, but the renaming made it skip nine faults.

| `faults` | embedded | standalone |
| --- | --- | --- |
| recorded keys | 130,188 | 160,027 |
| faults; epochs | 81; 55 | 124; 58 |
| longest gap in service; slowest refusal | 1.28 s; 0.93 s | 1.41 s; 1.10 s |
| *attempts start once with rising tokens* | **5 breaches** | held |
| every other check | held | held |
| doctored records caught | 50 of 50 | 51 of 51 |
| the cluster's operations a second, in the best 10 s | 17,000 | 22,000 |

**The brief's rate was not reached.** The two ran side by side, with the incidents. The load average reached 264, and the host took a fifth of the processor time.
The second load fell behind its timetable, and its keys carry the time at which they were due. After about one minute (embedded) and two (standalone), little of it was saved, and `key_expired` rose: the check keeps keys for only 30 s. It was stopped after four minutes.
In the embedded run, 686 workers lost their leases within 25 s, amid elections. Those were nearly all the second load's, whose processes had 500 each. That was not traced.

**The five breaches** are jobs with `max_attempts` of 2 that started three or four times, never twice under one token. Each had failed its first attempt, and had its second on the same probe, whose record fits a lost lease.
Such an attempt is rightly not charged, but the check excuses it only if the leader's log names the worker. The leader named ten then, and wrote `left out of the log lines=675`.
So the likely cause is that the second load's workers hid that line. This is an inference. The check was not changed, and the run stands as failed.

### Embedded again, alone, at the brief's rate

The same build and seed, on an otherwise idle machine, with the second load in four processes and not two. For want of time it had **only the first seven of the twenty steps, and the power cut of every machine.** So it does not replace the failed run.

**No check found a broken promise.** The cluster saved 3.54 million operations in 78 s of load, about 45,000 a second, of which 43,627 keys were recorded and judged.
There were 46 faults and 34 epochs. The longest gap in service was 1.78 s, the slowest refusal took 0.03 s, and 49 of 49 doctored records were caught. Only 2 workers were lost after the start, and the load average stayed under 24.

`crowd` was not run, nor was the standalone route at this rate.

## A change to the lab, read by somebody who did not write it

`search_for_keys` now also expands compressed entries (4b9c2db0). It is as strict as before: it adds only what LZ4 blocks on that disk expand to, at exactly their stated length, and its bound of 1 MiB is the compressor's.
A key that it finds counts as an orphan only if the cluster has no record of it. The figure is only ever held to a minimum, so an entry that it misses can only fail a test. No limit changed.
