# Mutating elections, generations and rollback

The mutants that `cargo mutants` lists for `election.rs`, `durable.rs`, `generation.rs`, `promises.rs` and `rollback.rs` at 810e8c33 ran against the crate's own tests.

| mutants | do not compile | fail or hang | survived | survive the 17 new tests |
| --: | --: | --: | --: | --: |
| 305 | 51 | 193 | 61 | **26** |

No bug was found. Four rules that guard saved work had had no test in the crate:

- a leader that learns of its own newer generation gives up at once;
- a new generation has a higher number, and is saved;
- a member that a disk has never heard of can show that it went back;
- a disk whose loss is accepted goes on from the latest epoch that is known.

Of those that are left, 12 move a strict bound by one step. Eleven change a wait, or when a heartbeat is sent. One ends a campaign needlessly, and one holds an unconfirmed run to its promises.
The last, in `is_failing_to_commit`, steps down only at the exact moment of the deadline, which the tests' whole milliseconds meet.

`rejoin.rs`, `membership.rs` and `hindered_leader.rs` were not run, nor was the simulator's tier. Six tests for earlier survivors in membership were merged, and have not been seen to fail on them.
