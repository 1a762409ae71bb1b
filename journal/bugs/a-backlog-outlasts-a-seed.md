# A backlog of refused calls outlasts a seed

**Open. The fault is in what the simulator demands, and no work is stuck.**

## How it showed

Seed 2007701399 at 334717c, and 2023002104 at 87f2244, fail with "all work must finish", 60 s after everything is healed.

## Cause

The first was traced. Its clients pile up about 1,700 calls during the faults, and repeat each until it is taken. The healed cluster answers only about 22 a second, and refuses the rest as `overloaded`.
That rate is the same from first to last, so it is no collapse. The work that is open at the deadline is new: none of 470 transactions was open for more than 0.8 s.

Three things that the seed drew hold the rate down, and healing ends none. With the deadline lifted, on 334717c:

| changed once all is healed | all work had finished after |
| --- | --: |
| nothing | 80 s |
| a gateway's window is not cut to 4 KB | 102 s |
| the home replica has room for more than 8 calls | 55 s |
| both | 36 s |
| messages between replicas keep their order, as TCP's do | 28 s |

The second seed was not traced. It drew the same three, the same 5 ms of latency and the same rate of calls.

## Fix

None. A later deadline, or a healing that ends those three, would be an easier test. A real window is never that small, and real replicas' messages are not reordered.

## Test

`known_issue_a_backlog_outlasts_a_seed_whose_cluster_has_little_room` puts 1,700 calls to such a cluster. It demands that one is taken at least every 2 s, and that all work finishes, and those hold. It fails only because that takes over 80 s.

## Cost

None.

Since new keys are looked up without a hand-off, that story ends in time, and its test is now `a_backlog_is_gone_in_time_from_a_cluster_that_has_little_room`. The rate among seeds was not measured again.
