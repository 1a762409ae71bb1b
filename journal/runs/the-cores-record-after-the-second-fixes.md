# The core's record after the second fixes

A model tested the release build of e6e396f9 on real processes, on five cores of a busy machine. No run lost acknowledged work, applied a decision twice, gave a stale read or panicked.

## Bugs

All three came from reading. Each has a case in `regressions/cases`.

- **Shelved jobs that fall due stop every replica** whose disk is in its reserve. Pages come back until no snapshot fits, and then nothing can be freed: `jobs_that_fall_due_fill_the_disks`, and with no fault `results_and_due_jobs_fill_the_disks`.
- **A leader that is short of room appends nothing until its snapshot is saved,** and keeps leading. 0.2.0 passes: `leader_that_awaits_room_stops_all_writes`.
- **A leader whose reads hang stops queues with shelved jobs,** and passes for sound: `leader_whose_reads_hang_stops_shelved_queues`.

## Runs

| checker | keys | offered a second | |
| --- | --: | --- | --- |
| [the checker](../unmerged/core-record.patch), 8 runs | 2.2 million | 800 to 5,000 | three or five replicas in three zones; 426 faults; 316 shards removed; four runs beside 0.2.0, with rollbacks, of which three raised the version as the leader failed |
| the lab's `leader-stall` | 1.03 million | 45,000, of which it did 29,000 | 7,474 undelivered decisions |
| the lab's `orphan-suffix` | 0.47 million | 15,000 | 20,005 orphans |
| the lab's `zone-loss`, shortened | 0.90 million | 15,000 | 1,000 clients; also a wiped leader, and three replicas killed |

The lab's runs had 600 shards and 2,000 workers. The first row's faults were kills, pauses, cuts, lost packets, zones and majorities, reboots, one wrong clock, changes of members, and disks that were slow, full, wiped, old or damaged, while the index was being merged.
All files were in memory, so no unsynced write was ever lost. The checker caught planted double commits, missing commits and stale results. Its other checks were not shown able to fail.

Four complaints were put down to the harness, and did not recur once it was changed: a shard restarted with only removed replicas' addresses (that run is not counted); a new transaction's job had an expired key; a removal counted one part fewer than its dry run, just after the shard stopped; and digests were compared while schedules ticked.
In one run beside 0.2.0, 19 repeats of saved keys got `invalid`. The four that were printed came before the raise, and match [a bug of that release](../bugs/expired-key-is-called-invalid.md). Who answered was not recorded. Two runs of the new build alone, with keys expiring, had none.
One lab run with a process for each worker starved the machine, and was cut short with no verdict.

## Verdicts

The numbers are those of the list that 0.2.0 was tested against. *Held* means in these runs, and only for what is named.

| promises | verdict | |
| --- | --- | --- |
| B1, B2, B4, B5, B10, P1, P3, P4, P6, P81: durability, one effect, agreement | held | every key was read back |
| B6 to B9, B13, B14, P76 to P79: fencing, orphans | held | with the brief's counts |
| B3, P63: all work ends; the shelf | **broken** | while the leader's reads hang |
| B12, P82, P87: service resumes | **broken** | by a leader that awaits room. Otherwise saves paused for under 3 s, given a majority |
| B17, P2, P9: no replica stops | **broken** | by jobs that fall due |
| B11, P83: errors without a majority | held | 7 probes, in 0.23 s at most |
| P7, P84, P88, P89, P92, P94: damage, catching up, stops, zones | held | only that service resumed, and no answer was wrong |
| P10, P11, P13, P14, P18 to P21, P25: repeats, expiry, refusals, reads, payloads | held | payloads of up to 6 KB |
| P17, P45: one wrong clock; delays | held | to within 30 ms |
| P28 to P33, P38, P39, P42: transactions, `remove-shard` | held | but for a timeout's restart, which was not judged |
| P40, P41, P46, P55, P56, P61, P141: attempts, order by key, batches, repeated takes | held | |
| P74, P75: bulk cancellations | held | no overlapping copies; totals only as an upper bound |
| P98, P113, P114, P116: members, mixed releases, the raise | held | |
| P43, P44, P47 to P50, P52, P53, P57 to P59, P64, P65, P142 to P144 | not judged | they were sent, and only had to keep final states, and the replicas alive and alike |
| B15, B16, P97, and all others | not judged | |

## Leads

All are from reading.

- Running jobs, and jobs that wait for a concurrency key, also leave the shelf without regard to the disks' room.
- A repair asks for a whole run of damaged pages, so two survivors with overlapping runs may mend neither.
- An `add` of a replica on 0.2.0 may race the raise of the version.
- The share that is guaranteed to each shard is divided among removed shards too.
- A cancellation beats a worker's earlier success that had no room to be kept, if the completing transaction then aborts.
