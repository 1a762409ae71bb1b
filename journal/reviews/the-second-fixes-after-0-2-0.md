# Checks of the second fixes after 0.2.0

These are the fixes after a65b1ea3, mostly to crashes, hangs and guards.

Three models tested a65b1ea3, and found 27 bugs: [6 in the core](../runs/the-cores-record-after-the-first-fixes.md), [14 in clients and connectors](../runs/clients-and-connectors-after-the-fixes.md), and [7 in the operator's tools](../runs/upgrades-and-restores-after-0-2-0.md).
Three more tried to break the fixes, and found 19, most of them regressions: [6 in disks and tokens](the-fixes-to-disks-removals-and-tokens.md), [6 in the state](fixes-to-the-state-machine.md), and [7 in gateways and clients](the-fixes-to-gateways-and-clients.md). One of those lost saved work.
So a fix that nobody else has attacked should be assumed to hide a bug.

## Fixes that nobody else has tried to break

[A fourth](the-last-fixes-after-0-2-0.md) had about eight minutes with the later fixes' binary, and found one more regression, which is open. Nobody else has run these, or any of the later fixes in a group with 0.2.0:

- f1fa25e7 and fde44c75 (screening), cee8ee44 (the throttle), 810839d2 and da9e043c.
- The drills of 62d19b78, and the charge for parts of a4113027.

## Runs

| run | commit | result |
| --- | --- | --- |
| the simulator, planted bugs, lints and unit tests | cee8ee44 | three seeds failed, through two faults that fde44c75 mends |
| every test, beside other work, in 32 minutes | fde44c75 | two jobs failed: a lint, and the conformance test below |

In a clean clone of aa15f407, `orphan_suffix_with_its_whole_burst` broke no promise, but made 8,067 of its 12,000 orphans. Its burst races the second in which the leader steps down, and commits were taking 57 ms.
Ten minutes later the machine's host was seen to take 58% of its processor time. Four more runs made 11,672, 12,124, 16,299 and 18,091; beside the last two, 0.2.0 made 16,323 and 16,402. So it seems to be no regression. The test is unchanged, and still depends on speed.

In the same run `large_job_deposes_the_leader` had an election. Side by side, while the host took a third of the time, it then failed in two runs of five, and in one of five on 0.2.0. It too is unchanged.

## Changed tests

The fourth model checked these, but for the adapted scripts.

- `damaged_page_stops_the_lists_of_failed_jobs` waits for 20 s, where its finder's waited for 3.
- `test_what_is_held_is_listed_and_outlasts_a_restore` demanded that a shard's refusal abort a doubt, which was the bug that deb2ded6 fixed. It now demands that the doubt waits for `settle`.
- `dead_workers_fast_clock_stops_its_successor` pauses for 1 s before its kill, since its margin was 75 ms.
- The reserve of room defeats the set-up of two of the finders' scripts for a replica that needs two copies. The adapted ones pour on past a refusal for full disks, and still fail on a65b1ea3.

The [looser tests and narrower promises](the-first-fixes-after-0-2-0.md) of the first fixes are not mended, except that `properties.rs` runs at both versions. One more promise is narrower: on nearly full disks, attempts are limited, and a completion that adds work is refused.

[Three more tests demand less](tests-made-independent-of-speed.md) than they did. `many_limited_queues_stall_commits` and `early_claims_flood_the_log` have each passed once without their fixes.

## Leads

All are from reading, unless a run is mentioned.

- A peer sends stand-ins for lost pages to a replica of 0.2.0 that is being rebuilt (`peers/transfer.rs`).
- A read error in a lasting witness counts as no witness. One that passes while format 4's keys are imported counts as damage.
- A good page that was set aside is kept, but only an operator can put it back. The log is not scrubbed.
- An untimed `Idempotency-Key` of a retry, as the console's is, runs again after a restore.
- A gateway with fewer than seven SDK streams never calls itself congested, however many HTTP callers it has. Tokens share the reserve for heartbeats.
- A shard with a keepalive of over 60 s may be dropped as silent after 30 s.
- Rust's `Batch::has_room` ignores the size of waiting calls. `keeps_closing` outranks zones.
- One worker can use up the limit on attempts. `/fail` stores `"error": [104,105]` as `hi`.
- A shard's trouble may show in a limited token's history. The shared proxy connection may close when one token lapses.
- Reused outbox keys may make no job after the database is restored.
- Wrong clocks still decide between two workers of one name if the older one's session began after the newer one started.
- Each order that notes lost keys copies up to 16 MiB outside the entry's budget.
- `server --check` passes an even number of founders.
- In runs with syncs of 0.5 s, a flood brought seconds of `no_quorum`, and a shard on 0.1.0's SDK took 6.1 s over its first decision after a failover.
- In runs on a thin link, small calls waited 17 s behind a job of 1 MB at 1 Mbit/s, and half of twenty such jobs were refused at 10 Mbit/s. a65b1ea3 refused 17 to 20.
- Nobody has seen how the SDKs, the command and the console show a list that ends with an error.
- [Many bounds](tests-of-the-bounds.md) are tested only in a component, with no cap on memory.
