# Review of the changed tests

A failing fault test is answered by fixing the system. A test that is itself wrong may only be replaced by one as strict. Somebody who wrote none of the changes
compared d3a4659 with a241cab against that rule. It was done by reading, and nothing was run.
That tree has [the gateways](../decisions/gateways.md), which were then removed, and are now back. The first two sections describe that tree. [The last](#since-the-review) says where each test stands now.

**Twelve changes eased a test.** Most are about time. We found no history that loses, repeats or half does work and that now passes.
Items 3, 4 and 7 are missing from the authors' lists of changed tests, and items 1 and 5 call themselves no weaker.

## Eased

| | test | what is no longer caught | to restore it |
| --- | --- | --- | --- |
| 1 | `short-of-packets` and `…-and-replicas` | They failed with three gateways, and pass because the lab now starts eleven. Those have packets to spare for all but a second, so **collapse under a shortage, which is what they test, is not caught, and it happens.** The runs without gateways excuse the 2 s and the 5 s, and ignore the 2 s median. Five replicas alone used to meet all three. | Set `gateways = 5`, the old capacity, and add flow control. Until then, record them as failing. |
| 2 | the outside checker's `crowd`, on embedded gateways | Every breach of timing is thrown away, so a gap of 44 s exits with 0. So would a healthy worker losing its job, which guarantees.md has not withdrawn. The promise was dropped to fit the system. | Delete the exemption in `verdict.py`. At the least, keep `elections_rerun_nothing`. |
| 3 | `a_replica_that_lags_does_not_keep_a_shard_that_arrives_later` | It is listed as "the same", but its crowd of 5,000 is gone. A shard that arrives at a crowded, unavailable gateway waits up to 1 ms for each stream there. That fault is known and left, and this test would probably show it. | Add the 5,000 clients. |
| 4 | every random seed | They used the default failure timeout. They now draw 150, 200 or 300 ms, and the default has become 80. **No random seed runs the failure detector as it ships.** | Draw the default too. |
| 5 | the simulator's 5 s for open transactions | The limit grows by a commit's time for each entry that leaves any work due, of any kind, under any budget. A leader that spins without finishing the transactions pushes the limit ahead of itself, for up to 60 s. Only a budget of one step needed this. | Count only entries under a budget of one step, and cap their number by the burst's size. |
| 6 | `a_crowded_replica_that_lags…` | The crowd fell from 5,000 to 2,000, and the replica may now close before its shard is served. A replica that is only slow keeps its shards for ever. | Use 5,000. The other demand needs the system to change. |
| 7 | the congested seeds | Their load was cut from 440 calls a second to 80 after they failed. That is right for the 600-byte window, which could never clear it, but the 4 KiB window got the cut too. Crowds of 120 to 1,500 streams became 4 to 12 clients. | Cut the load for the small window only, and add idle streams. |
| 8 | `a_duplicate_has_an_original` | The gateway's own `resent` excuses it, and nothing checks that flag. A gateway that always set it would pass. The system did improve, and the check by traces still catches a refused try that takes effect. | Accept `resent` only if a fault or a change of leader or home overlaps the call, and forge one that has none. |
| 9 | `stopping_each_gateway_in_turn…` | Retries were turned on after it failed. A graceful stop that leaves SDK calls in doubt passes. | Turn them off, and let calls finish on the old stream. |
| 10 | `addresses_that_are_out_of_reach_cost_little` | Three failovers in a row had 4 s in all. They may now take 6.6 s, with a rest before each that resets the backoff. | Bound the sum by 4 s, with no rests. |
| 11 | a shard that does not read is sent a bounded amount | The limit went from 128 to 512 MiB after it failed. The gateway's bound is 256, so it could nearly double unnoticed. | Document 256 MiB, and test just above it. |
| 12 | `elections_rerun_nothing` | Judging by when an attempt was sent is right. But it is excused however late it arrives, so a gateway that sits on a dispatch long after the fault passes. | Also demand that it starts within a lease of the fault's end. |

**Two failures stand, and no test in CI shows them.** Seed 1002200332 missed the 5 s, and has neither a fix nor a scenario. The checker's `crowd` misses its limits through three standalone gateways. More gateways would not answer that, for the reason in item 1.

## The rest

| change | verdict |
| --- | --- |
| `orphan-suffix`: `window_mib = 64`; the test with the whole burst | As strict. The default window cannot hold 12,000 orphans, so the test was wrong. Load, timetable and expectations stand. The test with a 1 s failure timeout is an addition. |
| simulator: bursts' backoff; the restored disk; `is_idle`; waiting for a shard's old disk; held-up links; healing a slow read; resets from a dead process | As strict. Each was the simulator's mistake, and the 60 s stand. |
| simulator: `teach_patience`, flipped bits, `await_service`, distance, learned timeouts, ignoring `resent` when comparing answers | As strict. The 2 s after learned timeouts are now asked only of a standalone gateway. |
| `seeds_that_once_failed` | Unchanged, but its seeds now tell other stories, so it no longer guards those bugs. Their scenarios do. |
| the exact schedules of consensus | As strict, going by the authors' list. We did not read them. |
| lab: work that appears during the final reads | As strict. The run still fails, under another name. |
| lab: gateways for big workloads; probes at gateways | As strict, apart from item 1. At full size, `retry-storm` no longer has its 20,000 clients dial the replicas. |
| the PostgreSQL guide and the README | Stricter. The same commands run, and the guide's now run after the leader is killed. |
| `overloaded` becomes `conflict` | As strict. The code is exact, and still counts as a refusal. |
| roles, metrics, runbook anchors, calls beyond the window | As strict. |
| checker: retries after `outcome_unknown`; counting streams that leave a minority; order across an embedded `Welcome`; exempting a gateway with no streams | As strict. Each check was wrong before. |
| SDKs: a stale epoch on an abandoned stream; heartbeats in an outage | Obsolete in part. Reading the old stream and keeping quiet are no longer required. No forged job may start. |
| SDKs: the other replacements that we read, for connections, addresses and outages | As strict. |
| tests of the pace, patience, the waiting room, balancing, gossip and ignored dials | Obsolete: the mechanisms are gone. What they were for is items 1 and 2. |
| `#[ignore]` | No existing test gained one. |

## Since the review

Somebody who wrote none of the changes read every change to a test from 3658f7e to d09f928, which brought back the gateways with congestion control. Nothing was run, so *restored* says what a test demands, and not that it passes.
The same reading [found bugs](review-of-congestion-control.md).

**Ten of the twelve are restored, and two still excuse the timing of embedded gateways. Two more tests have been eased.** We found no history that loses, repeats or half does work and that now passes.

| | test | verdict |
| --- | --- | --- |
| 1 | `short-of-packets` and `…-and-replicas` | **Restored with gateways.** `gateways = 5` is the old capacity, and the load, the faults and the median are as they were. Without gateways they still excuse the 2 s and the 5 s, and ignore the median. |
| 2 | `crowd` on embedded gateways | **Restored in part.** Safety and `elections_rerun_nothing` bind. Six checks of timing are printed as missed and excused, so a gap of 44 s passes. Before gateways, five replicas met them. |
| 3 | a shard that arrives later | Restored: 5,000 real streams at each replica. |
| 4 | every random seed | Restored: two draws in five are the default timeout. |
| 5 | the simulator's 5 s | Restored, before the gateways were removed. |
| 6 | `a_crowded_replica_that_lags…` | Restored: 5,000 streams, and the replica must not close. |
| 7 | the congested seeds | Restored: only the 600-byte window has the light load, and the crowds are back. |
| 8 | `a_duplicate_has_an_original` | Restored. `resent` needs a cause, and a forgery without one is caught. Reading changes of home from the metrics is as strict as reading them from a `Welcome`. But the failure behind that change stands: exchange.proto promises a `Welcome` for every change of home, and clients get none. |
| 9 | `stopping_each_gateway_in_turn…` | Restored. Only the read that outlives both gateways is retried, and it could not end well otherwise. |
| 10 | `addresses_that_are_out_of_reach_cost_little` | Restored: three failovers in 4 s, with no rests. The SDKs were fixed to meet it. |
| 11 | a shard that does not read | Restored: 272 MiB, against a documented 258. |
| 12 | `elections_rerun_nothing` | Restored, with a forgery. |

### Eased since

| test | what is no longer caught | to restore it |
| --- | --- | --- |
| `crowd` through seven gateways | Seven was chosen because three, five and six failed, which is item 1 over again. **At the old capacity, five, it misses the 2 s and the 5 s, and healthy workers lose 226 attempts.** Its proof of a shortage also failed with seven, at 48.7%, and then passed at 50.6% with no change that bears on packets. So a pass is partly chance. | Use five. Until that passes, report it as failing. |
| `assert_calm` | The shorter backoff is a fix to the system, so the limit had to move. But it now allows 16 probes in 3 s. A Go or Python SDK that never doubles its wait makes about 12 and passes, where the old limit of 10 would usually have caught it. | Count the probes of a dozen clients together, so that chance needs less room. |

### The other changes

| change | verdict |
| --- | --- |
| planner: `an_outage_moves_nothing…` | As strict, for the new rule. Each wait has its exact limit, and the sum must still reach seven eighths of its mean. |
| checker: forgeries in `restore` | As strict. No check changed, and a forgery now picks a key that the check still judges. |
| checker: waiting for TCP before the final reads | As strict about safety: late requests arrive and are judged, and a socket that stays full fails the run. Open work gets that wait too before it must have finished, which was 3.1 s at most. The alarm that led to it was never reproduced, so treat another as real. |
| checker: the crowd's client | As strict. It follows protocol.md, and its idle members back off less than an SDK's. |
| simulator: `gateways_that_are_short_of_packets…` | An addition, and a planted bug shows that it can fail. The demand that nobody moves was dropped after it failed; nothing promises that. Nothing bounds the moves now, or times the reads of the first 5 s. |
| simulator: `those_who_wait_at_a_minority…` | An addition. With ten clients it cannot see that a gateway with 290 streams has them wait for up to 6 s. |
| simulator: its clients' spacing and old streams; the order of parties; six more seeds | As strict. Every seed tells another story again. |
| gateway: `the_first_gateway_to_notice_an_outage…` | As strict. The planner's and the conformance suite's new tests show that a provisional notice starts no search. |
| lab: 10 packets for each operation, not 20 | Stricter: it can only start fewer gateways. |
| `#[ignore]`, deletions | None. |

**Failures that stand, and that no test in CI shows:** `crowd` with five gateways, and [six of 3,090 congested seeds](../runs/simulating-congestion.md#still-failing), which miss the 5 s.

### The proof of a crowd on embedded gateways

"The crowd was short of packets" is there to show that the load was applied. It asked that each endpoint have 256 streams *being served* for 10 s.
On embedded gateways the crowd is there and is not served, so the proof failed for the very collapse that item 2 excuses, and the whole command could never exit with 0.

On that route it now counts the members that have a connection to the replica open or opening as each second ends. The 256, the 10 s and the three demands of the queue are the same, and so is the whole proof for standalone gateways.
A member that is backing off does not count. Nor did we count dials, since one member can make many in a second. A new forgery takes one endpoint's crowd away.
This reviewer wrote the change without running it, so somebody else must check it.
