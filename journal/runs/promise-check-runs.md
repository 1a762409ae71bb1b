# Every run of the promise check

Add each run of [`promises/run`](../../promises/README.md) here as it came, failed ones too. Name the seeds before running.

## 2027-01-02

The seeds were 2701 and 2702 for e58a434, and 2703 for the fixes. The runs had four cores: one scenario at a time, or two at once from `faults` at seed 2702 on. Incidents ran four at a time.
**The machine was shared with builds and other tests throughout,** with a load average of 25 to 225 on 32 cores. That excuses no breach of safety, and can cause one of timing. `crowd` needs an idle machine, and is not among these.

Each cell gives the exit code, and the longest time with a majority and no save. **Code 2 is not a pass.** Here it always means that some faults began late, missed the leader or were made milder; their number is in brackets.

### The scenarios on e58a434

A release build. No check of safety or of timing failed.

| scenario | 2701, standalone | 2701, embedded | 2702, standalone | 2702, embedded |
| --- | --- | --- | --- | --- |
| `faults` | 0; 1.09 s | 0; 0.86 s | 2 (4); 1.24 s | 2 (1); 0.66 s |
| `members` | 2 (4); 1.18 s | 2 (8); 0.84 s | not run | not run |
| `restore` | 2 (1); 0.76 s | 0; 0.38 s | 0; 0.72 s | 2 (1); 1.01 s |
| `overload` | 2 (1); 0.81 s | 0; 0.80 s | abandoned | 2 (1); 0.86 s |
| `fences`, which has no seed | 0 | 0 | not run | not run |

Time ran out for the rest of seed 2702. One run was abandoned unjudged, because its copy of the check was deleted under it by mistake.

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

### The fixes, as they landed

Debug builds, seed 2703.

| commit | what | route | result |
| --- | --- | --- | --- |
| 9af48cf | 40 incidents | standalone | 1. Seventeen failed as on e58a434, since their fixes had not landed. The two on PostgreSQL did not start, because the check's own socket path was too long |
| bd27270 | 13 of them: clocks, restores, deadlines, follow-ups and PostgreSQL | standalone | 0 |
| bd27270 | `restore` | standalone | **1.** Nothing was saved for 12.17 s after the restore (B12), 48 answers were `key_expired` for keys made after it (D7), and 11 grants came unasked. All were new, and f9ee0e9 and 423d2c6 fixed them. One fault began late |
| bd27270 | `crowd` cut to 120 streams, only to try its new rules for searching | embedded | **1.** Five grants came unasked, as above. It was too small to be short of packets |
| bcd1ef6 | 40 incidents | embedded | **3.** `largest_payload_on_a_thin_link` and `one_slow_disk` failed |
| bcd1ef6 | `faults` | embedded | 2 (9); 0.97 s |
| bcd1ef6 | `members` | embedded | 2 (15); 1.04 s |
| bcd1ef6 | `overload` | embedded | 2 (5); 0.82 s |
| 83b98b2 | 40 incidents | standalone | **3.** `worker_dies_in_an_outage` failed |
| 83b98b2 | `worker_dies_in_an_outage`, now always losing the gateway's home; seeds 2703 and 2704 | both | **3.** It failed twice through standalone gateways, and held twice through embedded ones |
| 83b98b2 | `faults` | standalone | 2 (23); 1.03 s |
| 83b98b2 | `members` | standalone | 2 (21); 2.30 s. **54 of 214 errors took over 2 s** |
| 83b98b2 | `overload` | standalone | 2 (15); 1.23 s |
| 83b98b2 | `fences` | standalone | 0 |
| 826cb03 | `restore` | embedded | 2 (2); 1.59 s |
| 826cb03 | `restore` | standalone | 2 (1); 0.87 s |
| 826cb03 | `fences` | embedded | 0 |

From bcd1ef6 on, no check of safety failed. These promises were broken:

- **D17.** A worker died during an outage that also took its standalone gateway's home. Of 40 at-most-once jobs that were submitted after service had resumed, 16 went to it and ended `lost`. The incident had held on 9af48cf; it did not then choose whether the home died.
- **D20 and D52.** On a link of 3 Mbit/s, the Python worker lost its lease while it downloaded one job of 1 MiB, and the Go client had no answer to one within 12 s. The recorder stalled for 0.03 s at most.
- **B13.** With one replica dead, one syncing in 0.6 s and the leader killed, a new leader served after 2.4 s, and some clients waited 5.4 s. The recorder stalled for 0.03 s at most.
- **D23, perhaps.** The late errors in `members` took up to 5.56 s, and all came from one gateway while it was cut off. The recorders that made those calls stalled for up to 2.6 s at a time just then, so this needs an idle machine.

The fix that lets deadlines end also departs from D13: a vote timeout now starts afresh once, and not after every failover. No check here covers that.

### All the fixes, on 92d5f49

A debug build, seed 2704 unless another is given. Three runs went side by side, on eight cores each. Every run that was begun finished, and is here. **No check of safety failed.**

| what | standalone | embedded |
| --- | --- | --- |
| `faults` | 0; 1.05 s | 0; 0.99 s |
| `members` | 2 (1); 1.09 s | 0; 0.76 s |
| `members`, seed 2703 | 0; 0.77 s | not run |
| `restore` | 0; 0.34 s | 0; 0.27 s |
| `overload` | 0; 1.18 s | 0; 1.15 s |
| 24 incidents | **3.** `all_disks_slow` failed | 0 |
| the other 16 | 0 | not run |

`crowd` and `fences` were not run. The 24 are the nineteen in the first five rows of the table for e58a434, with `worker_dies_in_an_outage`, `one_slow_disk`, `all_disks_slow`, `deadlines_on_slow_disks` and `largest_payload_on_a_thin_link`.

- **A timing promise was broken in `all_disks_slow`.** With every sync taking 0.7 s, 10 of 214 submissions, all through the Go and Python SDKs, took 5.1 to 6.3 s. They began within 1.2 s of each other.
  There was no election, and every replica refused requests for 0.3 s just then. The recorder stalled for 0.01 s at most, so load does not explain it. Through embedded gateways the longest wait was 4.88 s.
- **The one code 2** is a wipe that became a kill. Each victim's machine first asks whether every replica is up, and the other victim's had begun its wipe 13 ms before this one could ask. So it seems to be a race in the check.
- **The late errors in `members` (D23) did not return.** Seed 2704 strands nobody there while they can answer, so seed 2703, which first showed them, was run once as well. All 571 errors came within 0.34 s.
  In `faults`, which also cuts a gateway off, all 14,027 came within 0.46 s. That points to the load on the earlier run, though the commit differs too.

### The first round of fixes, on 334717c

A debug build, seed 2801. [The original scripts](original-scripts.md) were run on it too, and [the changes to the check](../reviews/review-of-the-changed-checks.md) were reviewed.
**The machine was shared again,** with a load average of up to 144. Scenarios ran two at a time, on three cores each, which was too few: **every one had faults that began late, so none is a pass.** `crowd` was not run.

Each cell gives the exit code, the faults that were not as planned, the longest time with no save, and the recorders' longest stall.

| what | standalone | embedded |
| --- | --- | --- |
| `faults` | 2 (4); 1.05 s; 1.76 s | 2 (7); 1.09 s; 2.07 s |
| `members` | **1** (18); 0.67 s; 4.35 s | 2 (14); 0.61 s; 2.95 s |
| `members`, with the recorder mended, on six cores | 2 (8); 1.08 s; 1.56 s | not run |
| `restore` | 2 (2); 1.40 s; 3.17 s | 2 (1); 1.67 s; 1.79 s |
| `overload` | 2 (29); 0.85 s; 3.69 s | 2 (8); 0.26 s; 1.53 s |
| `fences` | 0 | 0 |
| 40 incidents, six at a time | **3.** `all_disks_slow` failed | 0 |

- **The code 1 was [a race in the recorder](../bugs/the-check-swaps-in-a-current-disk.md),** which left a shard on an old disk for good. That shard was never read back, so the run says nothing about it. In the other runs, no scenario's check of safety or of timing failed.
- **B13 was broken in `all_disks_slow`,** as before. One of 210 submissions, through Python, took 5.12 s. The recorder stalled for 0.09 s at most, so load does not explain it.

As a control, these ran on e58a434 with the same seed. The incidents used 334717c's SDKs.

| what | route | result |
| --- | --- | --- |
| `faults` | standalone | **3.** Nothing was saved for 5.72 s in the storm. Every fault was as planned, and the longest stall was 0.60 s. The cause was not traced |
| `old_directory_with_its_witness`, `copy_from_a_smaller_group`, `copy_from_just_after_a_restore`, `flipped_bit_in_the_log` | both | **1** in all eight: saved work was lost |
| `postgres_is_reloaded`, `postgres_fails_over` | both | **1** in all four: a transaction was applied on one shard alone |
| `overlapping_backups`, `lost_job_outlives_its_retention` | both | **1** in all four: a backup or a record was lost |

### Part of the second round, on d4faa0b

A debug build, seed 2801. All 40 incidents exited with 0 by both routes, and the longest wait in `all_disks_slow` was 2.89 s.
`faults` ran once, through embedded gateways on six cores, and exited with 2: one fault began late. No check of safety or timing failed, the longest gap was 1.06 s, and the longest stall 0.59 s. No other scenario was run.

### After shards came to be forgotten, and taken for gone

A debug build of ae4ec5c with the two fixes that followed, seed 3101, on three cores of a machine whose load was 48 to 269. That is too few for the checks of timing, and in each run of `faults` some faults missed their plan.

| what | route | result |
| --- | --- | --- |
| `shard_accepts_its_loss`, `postgres_is_reloaded`, `postgres_fails_over` | both | 0 |
| `faults` | standalone | 2. No check of safety failed. 125 errors took over 2 s, and up to 3.78 s, while recorders stalled for up to 7.39 s |
| `faults` | embedded | **1**, from a record that was cut short. A recorder died parsing a stock shard's error as JSON, which is now fixed. Nothing was read back, and the effects with no recorded try were all within 5 s of the end |
| `faults`, with that recorder fixed | embedded | **1.** Five transactions were aborted with no cause that D13 allows. Each named a shard that was being quarantined just then, so this was [a bug in W2's first fix](../bugs/w2-commit-on-a-lost-vote.md), which has since been fixed. No other check of safety or timing failed |

### The second round, on 61477bf

A debug build, seed 2802, which was named beforehand. Scenarios ran two at a time, on six cores each and at a raised priority. The machine was shared, with a load average of up to 82.
Each run was made once, and all are here. **No check of safety or of timing failed.** `crowd` was not run, and no later commit was.

Each cell gives the exit code, the faults that were not as planned, the longest time with no save, and the recorders' longest stall.

| what | standalone | embedded |
| --- | --- | --- |
| `faults` | 2 (2); 0.87 s; 0.50 s | 0; 0.70 s; 0.51 s |
| `members` | 2 (3); 0.87 s; 0.78 s | 2 (3); 0.70 s; 0.79 s |
| `restore` | 0; 0.57 s; 0.37 s | 0; 0.40 s; 0.25 s |
| `overload` | 0; 1.04 s; 0.82 s | 0; 0.81 s; 0.21 s |
| `fences` | 0 | 0 |
| 40 incidents, six at a time | 0 | 0 |

- **The three with code 2 are not passes.** Seven of their 489 faults began so late that they were cut by half, and one wipe in `members` became a kill. They were not run again.
- The slowest refusal took 0.44 s, and the longest wait for a save in any incident was 2.85 s, in `all_disks_slow`.

### After the fix of the quarantine's aborts, on 732fb57

A debug build. `faults`, embedded, with seed 3101, which had shown the bug, exited with 0. Its longest gap was 1.06 s. W2's original script holds. The runs of `crowd` are [with its bug](../bugs/p1-the-crowd.md#three-seeds-that-were-named-beforehand).

### The whole check, on 85956c9

A debug build, seed 3801, which was named beforehand. One scenario ran at a time, on six cores and at a raised priority, while the machine's load average was 49 to 210. `crowd` is not among these.
Each run was made once. **No check of safety or of timing failed.** The cells are as above.

| what | standalone | embedded |
| --- | --- | --- |
| `faults` | 0; 0.76 s; 0.52 s | 0; 1.02 s; 0.30 s |
| `members` | 2 (3); 1.14 s; 1.39 s | 2 (2); 0.87 s; 0.86 s |
| `restore` | 0; 0.40 s; 0.54 s | 0; 0.52 s; 0.60 s |
| `overload` | 2 (1); 1.18 s; 0.84 s | 2 (1); 0.74 s; 0.30 s |
| `fences` | 0 | 0 |
| the 40 incidents that there were | 0 | 0 |

- **The four with code 2 are not passes.** All seven of their late faults were cuts of about a second, in the storm, for which `nft` took 0.4 to 1.0 s to run. They were not run again.
- In `members`, embedded, the forgery `applied_is_said_early` was also missed. It could doctor a read that its check leaves out, from a shard that is on another disk. It now takes one that is judged, and is caught in the same record.

### Sixteen more incidents

They mix faults, and cover promises that had no check. Seed 3801, on 85956c9 by both routes, and on e58a434 through standalone gateways with 85956c9's SDKs.

| incident | e58a434 | 85956c9 |
| --- | --- | --- |
| `elections_recur` | **3** | **3** by both routes |
| `leader_loses_large_packets` | **3.** Saves took 8.0 s, and 10 jobs were lost or run again | 0. With seeds 3802 to 3805, standalone: **3**, 0, 0, 0 |
| `minority_and_gateways_fail_together` | **3.** Saves took 7.1 s, and 9 jobs were lost or run again | 0, but see below |
| `job_is_retried_by_many_hands` | 0 | **3,** embedded. Its first form did not time the commands, and gave 0 by both routes |
| `programs_end_with_their_attempts` | **1.** Processes outlived their attempts | 0 |
| `dead_shards_and_unserved_queues` | **3.** Saves took 7.8 s | only its first form was run: 0, embedded. That filled too few queues, and held on e58a434 too |
| the other ten | 0, so their checks have failed only on forged records, or in other incidents | 0. `sdk_shards_are_killed` ran only embedded |

Three promises were broken on 85956c9.

- **D21.** With an election about every 2 s, a killed worker kept its job for as long as they went on, which was 20 s. Each new leader grants every worker a full lease.
- **D17 and D20.** The leader lost its large packets, beside a hung follower and with two of three gateways out. Two healthy workers' at-most-once jobs ended `lost`. The recorder stalled for 0.05 s at most.
  By the logs, each home that the sound gateway tried lost touch with the leader, and took 1.5 s in all to refuse requests. Meanwhile the others let the leader commit the ends of the leases, and it stepped down only after 3.2 s.
  A first form of the incident, with every gateway sound, held by both routes.
- **B13.** `gavel job retry` waited out its whole timeout of 40 s at a paused leader, in 2 of 20 commands. 88ff5f7 fixed that.

In the very first run, standalone, the Go shard was given no directory, so `sdk_shards_are_killed` and `dead_shards_and_unserved_queues` exited with 1 through the check's own fault.

**Twelve runs at once, on six cores, were too many:** recorders stalled for up to 1.54 s. They were `minority_and_gateways_fail_together` and `majority_fails_in_mixed_ways`, by both routes, with seeds 3802 to 3804. No check of safety failed, and five exited with 3.

- Two of the first, both standalone, had saves of 5.2 and 5.3 s, and healthy workers lost jobs. Both rounds that were traced had a leader that lost its large packets, which is how that bug was found.
- In one of the second, two errors took 2.04 and 2.06 s, when the leader's disk hung as two followers failed. `leader_hangs_as_two_fail` stages that, and on cores that were not starved its errors took 1.22 s at most.
- In three of the second, five commands with a timeout of 2 s took 3.0 to 4.6 s, counted from before their processes started. That was not traced, and no other run has shown it.

### Part of the third round, on 88ff5f7

A debug build, seed 3806. The sixteen new incidents ran by both routes, and the other forty through standalone gateways. **`elections_recur` exited with 3** by both routes, and all others with 0.
`leader_loses_large_packets` held, though nothing had been done about it.

### More of the third round, on 6d1fad7

A debug build, seed 3807. All 56 incidents ran through standalone gateways. No check of safety failed. `elections_recur` and `majority_fails_in_mixed_ways` exited with **3,** and the others with 0. No scenario was run.

- **D23 was broken.** One of 288 writes in outages got its `outcome_unknown` after 2.15 s, at a gateway whose links came and went. The recorder stalled for 0.06 s at most, so load does not explain it.
  The replicas held requests for 1.15 s before they refused them, and that gateway gave up its home 1.0 s after the others. So it seems to have been cut off just before the refusal, and the two waits added up. [That was so, and is fixed](../bugs/two-waits-add-up.md).

### A review of two changes to the check

Both were read, and are as strict as before. `applied_is_said_early` forges only a read that the check judges; the check's own condition is unchanged, and the forgery must still be caught.
Agents get the same tokens by `GAVEL_TOKEN_FILE`, which `tokens_are_revoked` still needs to be refused. `GAVEL_TOKEN` is left to the conformance suite.

### The third round, on 16b9963 and 6b76d56

Debug builds, seed 3821, which was named beforehand. Scenarios ran two at a time on ten cores, at a raised priority, while the machine's load average was 14 to 186. 6b76d56 adds the fix of the leases.
Each run was made once. **No check of safety or of timing failed,** and every forgery was caught. `crowd` was not run, nor was any later commit, such as dfec6d3.

Each cell gives the commit, the exit code, the faults that were not as planned, the longest time with no save, and the recorders' longest stall.

| what | standalone | embedded |
| --- | --- | --- |
| `restore` | 16b9963: 0; 0.64 s; 1.11 s | 16b9963: 2 (1); 0.31 s; 0.81 s |
| `faults` | 16b9963: 2 (1); 1.32 s; 0.32 s | 16b9963: 0; 1.01 s; 0.43 s |
| `members` | 6b76d56: 2 (5); 1.27 s; 1.28 s | 16b9963: 2 (3); 0.87 s; 0.75 s |
| `overload` | 6b76d56: 0; 0.45 s; 0.24 s | 6b76d56: 0; 0.31 s; 0.60 s |
| `fences` | 6b76d56: 0 | 6b76d56: 0 |
| all 56 incidents | 6b76d56: 0 | 6b76d56: 0 |

- **The four with code 2 are not passes.** Ten of their 570 faults began so late that they were cut by half. They were not run again. So `members` has no pass in this round or the second.
- `elections_recur` held by both routes. So did `leader_loses_large_packets` and `majority_fails_in_mixed_ways`, but that says little, since they also held in most runs before.
- The longest wait for a save in any incident was 3.48 s, in `all_disks_slow`, and the slowest error in an outage took 1.21 s.

## On a quiet machine

Release builds of e1b217b, seed 3831, three runs side by side on ten cores each. `members` exited 0 by both routes, and so did `faults` with gateways of their own.
The simulator's tests ran beside them for part of the time. The crowd's six runs are in [its own page](../bugs/p1-links-in-a-full-queue.md#three-seeds-that-were-named-beforehand).

## The last round, on b11f841

A release build, seed 4801, which was named beforehand. The runs had eight cores and a raised priority, on a machine whose load average was 28 to 254. `crowd` was not run.
**No check of safety or of timing failed in any scenario,** and every forgery was caught. Each cell gives the exit code, the faults that were not as planned, the longest time with no save, and the recorders' longest stall.

First they ran two at a time, beside some incidents. The five that exited with 2 were then made once more, one at a time, with [the check's own faults mended](../bugs/the-checks-faults-come-late.md). The two marked * had that mending the first time too.

| what | standalone | once more | embedded | once more |
| --- | --- | --- | --- | --- |
| `restore` | 0; 0.69 s; 0.44 s | | 0; 0.52 s; 0.48 s | |
| `faults` | 2 (1); 1.09 s; 0.96 s | 0; 1.03 s; 0.30 s | 2 (4); 0.72 s; 0.61 s | 0; 1.04 s; 0.15 s |
| `members` | 2 (12)*; 0.79 s; 2.36 s | 0; 1.06 s; 0.24 s | 2 (12); 0.78 s; 1.68 s | 0; 0.96 s; 0.30 s |
| `overload` | 2 (3)*; 1.11 s; 4.00 s | 0; 1.11 s; 0.29 s | 0; 0.70 s; 0.10 s | |
| `fences` | 0 | | 0 | |
| the 56 incidents that there were | 0 | | 0 | |
| 11 new ones | **3** in two | | **3** in the same two | |

The longest wait for a save in any incident was 4.64 s, in `minority_and_gateways_fail_together` through embedded gateways. That is close to the limit, and was not traced. The slowest error in an outage took 1.65 s.

### Twelve more incidents

They aim at what the third round changed. Three promises were broken on b11f841, and all are fixed in 42d3140.

- **D21.** A dead worker kept its job for 21.4 s, while followers were cut off in turn and the leader changed once. Each leader waited three leases.
- **D58.** A shard that was known to be gone counted as there again after a change of leader.
- **B4 and D7,** as was known: a key with no time in it ran twice when it was sent over HTTP to the same gateway after a restore. `http_keys_across_a_restore` was written last, with seed 4803.

Each of the others first ran with seed 4802, standalone, with the same results as above. These show which can fail. A mutant is b11f841 with one line changed, and e58a434 had b11f841's SDKs.

| incident | what it was run on | result |
| --- | --- | --- |
| `laggards_fetch_keys_from_each_other` | a mutant that reads only the newest tables for a laggard | **1.** Saved work was lost |
| `old_disk_beside_a_lasting_witness` | a mutant whose witness lags | **1.** Saved work was lost. It held with one that is never synced |
| `bare_majority_returns_from_a_power_cut` | a mutant that never syncs the witness | **3.** Saves took 7.5 s |
| `workers_nap_through_elections` | a mutant that never takes back the mark of a missed worker | **3.** All three lost their jobs |
| `unanswered_keys_across_restores` | e58a434 | **1.** Keys ran again, through every SDK |
| `group_changes_as_leaders_stall` | e58a434 | **3.** Commands waited for the paused leader |
| `shard_is_taken_to_be_gone` | e58a434 | **3** |
| `restore_owns_up` | e58a434 | 0, so it has failed only on forged records |
| `retries_by_hand_lose_their_majority` | e58a434, and a mutant that reports one copy's refusal as the command's | 0 on both, so likewise. Its first form met no refusal at all |
| `worker_dies_as_followers_fail_in_turn` | nothing else | It is the one that broke D21, without the change of leader |

One more was written, and dropped. In it a gateway slept through a restore with calls in hand. It held on b11f841, but also on e58a434 and on a mutant that ignores the lineage, and once it did not go as planned.

### A review of the check's changes, from 85956c9 to b11f841

By reading. None had to be undone. No promise's words changed, no check left a group, and no limit moved.
The crowd's members follow docs/reference/protocol/README.md: they dial more than before, and are patient after an outage for as long as it says. The rig's new options leave the older incidents as they were.

42d3140 then let *a repeat is a duplicate* pass `key_expired` for any key with no time from before a restore. That was too wide. It now takes the same standalone gateway, over HTTP, and an earlier try there that was not refused.

Somebody else then read the changes since b11f841 to three files:

- `check/keys.py` passes one answer that it did not, and that is the refusal which D69 promises. It hides no loss: `key_expired` for a key that was acknowledged before the backup still fails *saved work is never lost*.
- `record/faults.py` is as strict. A wipe is decided earlier, so fewer become kills. A power cut still drops what was not synced before any node starts, and the witness, which is now deleted first, is not on that disk.
- `record/host.py` is as strict. Its rules are the same, and one that is refused still ends the run.

### The fixes, on 42d3140

A debug build, seed 4803. `restore` exited with 0 through standalone gateways, with that narrower rule. All 68 incidents exited with 0 by both routes, and through standalone gateways the dead worker's job moved after 11.9 s at most.

On 710488f, which also changes elections and thin leaders, all 68 exited with 0 through standalone gateways, in a debug build with seed 4804. The longest wait for a save was 3.80 s, in `leader_loses_large_packets`. No scenario was run on it.

## The last round's fixes, merged

Seed 4811, which was named beforehand. Each run was made once, one at a time, with eight cores and a raised priority, on a machine whose load average was 16 to 218.
The scenarios ran on a release build of 7801833, and the incidents on a debug build of 088bd94. The Go and Python SDKs were b11f841's; only their tests have changed since.
**Every run exited with 0.** Every fault was as planned, and every forgery was caught. Each cell gives the exit code, the longest time with no save, and the recorders' longest stall.

| what | standalone | embedded |
| --- | --- | --- |
| `faults` | 0; 1.09 s; 0.36 s | 0; 1.02 s; 0.21 s |
| `members` | 0; 0.79 s; 0.48 s | 0; 0.52 s; 0.47 s |
| `restore` | 0; 0.65 s; 0.13 s | 0; 0.35 s; 0.21 s |
| `overload` | 0; 0.36 s; 0.45 s | 0; 0.22 s; 0.08 s |
| `fences` | 0 | 0 |
| all 68 incidents | 0; 4.36 s; 0.47 s | 0; 2.84 s; 0.39 s |

- The 4.36 s was in `leader_loses_large_packets`, where work took 4.42 s to end. That is close to the limit, and was not traced. The slowest error in an outage took 1.22 s.
- **No scenario ran on the four fixes between those commits** (dc8d7d7, a2f6576, b82455d and 088bd94), which change rejoining, recovery, thin leaders and heartbeats. Only the incidents did. Nothing ran on a later commit.
- A review of b82455d then reported two bugs in it, one of which loses saved work. The incidents showed neither.
- `crowd` was not run. These passes change no row that [the list](../../promises/PROMISES.md) calls broken.
