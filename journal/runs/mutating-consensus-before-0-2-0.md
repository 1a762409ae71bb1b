# Mutating consensus before 0.2.0

`scripts/mutants crates/consensus/src crates/outlier/src` ran its first tier on 75174d0e, which is the crates' own tests. It took 35 minutes with five jobs on a busy machine.
An unoptimised run was stopped after 129 mutants, since the tests alone now take 36 s that way, against 6. The script therefore optimises both tiers.

| mutants | do not compile | fail the crate's tests | hang | survive |
| --: | --: | --: | --: | --: |
| 1,340 | 151 | 951 | 12 | **226** |

[The last run](mutation-testing.md) left 15 of 608 at this tier. The crate has doubled since, and much of what was added is tested from the simulator, or is called only by other crates.
**The second tier, which would show how many of these the simulator catches, was not run:** each survivor costs a build and a whole run of its scenarios.

| file | survivors |
| --- | --: |
| `election.rs` | 38 |
| `membership.rs` | 34 |
| `peers.rs` | 33 |
| `disks.rs` | 29 |
| `slow_leader.rs` | 22 |
| `succession.rs` | 15 |
| `lib.rs` | 12 |
| `slowness.rs` | 9 |
| `durable.rs` | 9 |
| `generation.rs` | 6 |
| `thin_leader.rs` | 5 |
| `flow.rs` | 4 |
| `rollback.rs` | 3 |
| `rejoin.rs` | 3 |
| `ready.rs` | 3 |
| `message.rs` | 1 |

By their names, most are waits, delays and the choice of a successor, which decide only how long a failover takes. None survives in `log.rs`, `trust.rs` or the outlier detector.

Two rules that guard saved work had survivors, and now have tests, each seen to fail on one of them: a vote from a replica that does not count is dropped (`screen`), and a log takes only its own file of generations (`is_covered_by`).
The survivors in `membership.rs` and `rollback.rs` are the next to read.
