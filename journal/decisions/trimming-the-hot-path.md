# Trimming the hot path

## The problem

Five replicas carried about 300,000 operations a second on one 32-core machine, and the aim was 450,000 at a p99 of 50 ms. **It was missed, and no gain in capacity was shown beyond the noise.** Shards and the archive became cheaper.
[The runs](../runs/trimming-the-hot-path.md) have every figure. Each is a single run, and the two sides never shared a machine.

## What the limit is

At 300,000 a second, 24 cores were busy: the replicas' sockets and gateways 7.1, the load 4.5, applying 4.2, shards 2.9, the archive 1.4, workers 1.1, and the log, peers, consensus and snapshots 2.8.

**The cores are not independent.** A loop that touches little memory took 0.73 s of processor time alone, 0.90 in 16 copies, 0.96 in 24 and 1.22 in 32. So the machine does the work of 19 lone cores, and 24 busy ones already get 18 of those.
The 8 that seemed idle are no reserve, and the budget at 450,000 a second is about 55 µs an operation, not 71. Today it takes 67 to 80.

The applying thread is the first to fill. At 300,000 a second each ran for 83 to 94% of the time, and waited for a core for 3 to 7% more. It has about 6,700 instructions to run for each operation in the state alone.
Row C is low for the same reason: that thread is 99% busy at 2.7 µs, and leaving the gateways out spares it nothing. Row B's operations take half as many instructions again, and 6 µs in a cluster.

## What was kept

Instructions are for each operation of `examples/apply.rs`, by Callgrind, from 7,395. Costs are µs for each operation, over all five replicas, with the other changes present.

| change | figure |
| --- | --- |
| slots are given out a page at a time, so that rows which change together are neighbours | 65 instructions more. Its gain in misses is unproved |
| a participant's ring is indexed by the low bits of its numbers | 127 fewer |
| a shorter path for votes, with two stages of prefetching in place of four | 488 fewer |
| the busiest workers are ranked only when somebody asks | 103 fewer |
| the applier finds attached shards in an array and watchers through a filter, and prefetches a message's rows | not timed apart |
| the archive encodes records where they lie, and reads skip records without building them | its thread, from 3.1 to 3.3 down to 2.2 to 3.0 |
| a ledger keeps its parts in a queue, and encodes them only to save them; the lab does without formatting | shards, from 8.6 to 9.3 down to 8.1. The lab's shards keep nothing, so a real one gains less |
| a replica skips up to two turns to take a snapshot while the log is quick | their thread took 0.1 to 0.8 cores, and 0.2 to 0.6 before. Runs of 6 s cannot show it. A restart was not timed |
| scattered repeats cause no screening. One in 200 had caused it for a sixth of all submissions | the `check` stage, from 1.3 to 4.4 ms to nothing in row A, and from 5.6 to 0.1 in B |
| the room for a vote's detail is freed when the vote comes | not timed apart. Afterwards, metrics read during five overloads had no `shard_unavailable` |
| a large Rust batch keeps refused calls in line for the retry budget; short requests are hashed in one call | not timed apart |

## What lost

| | |
| --- | --- |
| gathering participants' work for up to 6 ms (34e56d2f), tried again | at 300,000 a second, shards cost 6.8 with it and 8.1 without, but p50 was 81 ms against 45, and applying gained nothing |
| narrowing every window while one home lags (6f0cedfb) | 279,000 of 450,000 carried, against 289,000 |
| decoding each command once, and prefetching every shard's row and ring (f70a2e6f), and records' room for writing (ab9019e4) | 80 instructions more, and the rings' cells were still the largest misses after the rows |
| ending a change to the ranking at the first node that stays the same (e8a8281e) | 32 instructions fewer. A worker whose job has ended is usually among the least busy |
| jemalloc and tcmalloc, preloaded | 320,000 and 294,000 carried of 350,000. mimalloc carried 302,000, 343,000 and 350,000 |
| fat LTO with one unit for each crate | the build had not ended after 290 s, so it was not timed |

The wrong guess was that a few cache misses held the thread up. Each function's share of the time is near its share of the instructions, and no line has over 4%.

## What is left

450,000 needs about a quarter less work everywhere, and a third less in applying. Trimming gave a tenth of the state's instructions. Not tried: building with a profile, which suits flat code like this; applying transactions and jobs on two threads; and replicas on machines of their own.

## A seed

Seed 7000000291 then failed with open jobs. The fault was the simulator's: jobs that a restore had kept filled one queue's share of the shelf, clients retried its refusals for ever, and the operator would reopen only once they had stopped.
In that one case a client now gives up.
