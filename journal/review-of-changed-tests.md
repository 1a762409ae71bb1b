# Review of the changed tests

A failing fault test is answered by fixing the system. A test that is itself wrong may only be replaced by one as strict. Somebody who wrote none of the changes
compared d3a4659 with a241cab against that rule. It was done by reading, and nothing was run.
That tree has [the gateways](gateways.md), which have since been removed, and the tests that they changed are back as they were.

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

Items 5, 9 and 10 have been restored as they ask. The other nine concern only the gateways, and are one reason why [those are not in use yet](gateways.md).
