# Trimming the state for many queues and deep backlogs

## The problem

The state is 76% of the applying thread in row A, 86% under `many-queues` and 90% while a backlog fills ([the profile](lean-applier.md)). The aim for the thread is 1.5 µs an operation, and it took 2.9, 5.4 and 8.
**The aim was missed, and no gain below is clear of the noise.** The profile is flat: nearly every entry in it is a cache miss of its own, and the largest was 12%.

## What was tried

The first four change no result, so the replay of released logs is their test.

| | commit | what the profile showed |
| --- | --- | --- |
| a Bloom filter before a worker's list of failing queues | 835e72a5 | with 800 queues and 6% of first attempts failing, every sound worker's list is nearly full. Searching it by name was 12% |
| flags for limits and pages beside each queue's count of ready jobs | e12559f6 | each filling of a pool read all 800 records, and each start 350 |
| each run's last rank kept in its lane | ef700d4f | putting a job in a lane read up to eight cold links: 9% of a filling backlog |
| prefetching a page's rows and bodies together | 8a409ab5 | shelving was 55% of a filling backlog, mostly misses one after another |

`examples/apply 5 1 many-queues` and `examples/backlog` with a million jobs, in ns an operation: the median of eight runs, and their range. Each row has the changes above it. The builds took turns, with a load average over 100 on 32 cores, and the machine has no counters.

| | many queues | filling, with delays | filling, plain |
| --- | --- | --- | --- |
| before | 2,740 (2,416 to 2,935) | 2,298 (1,886 to 2,486) | 1,268 (987 to 1,819) |
| the filter | 2,665 (1,863 to 3,206) | 2,274 (1,755 to 2,669) | 1,326 (1,221 to 1,666) |
| the flags | 2,788 (1,867 to 3,021) | 2,201 (1,841 to 2,632) | 1,165 (884 to 1,515) |
| the last rank | 2,470 (1,516 to 3,173) | 2,185 (1,751 to 2,971) | 1,441 (1,149 to 1,528) |
| the prefetch | 2,677 (2,059 to 3,292) | 2,036 (1,656 to 2,261) | 1,080 (917 to 1,615) |

That benchmark has no limited queue, so it cannot show most of what the flags save. The changes were kept for the misses that they remove, and should be timed again on an idle machine.

## Slower sweeps

While a backlog filled, the thread ran without a break for 30 to 150 ms. A sweep did two steps for every item of an entry, and votes, acknowledgements and results counted as items. A busier thread makes larger entries, so it stayed full until the sweep was over.
From cluster version 7 a sweep does one and a half steps for each *submission*. By arithmetic that is about 350 jobs a millisecond in place of 780, at 145,000 submissions a second.

The first form was too slow for one mix: jobs of 1 MiB were refused while tiny ones were being shelved. [A review](../reviews/confirming-takes-lapses-and-sweeps.md) found that, and a sweep that is falling behind now counts large entries' bytes in full.

## What is left

- A transaction's row is 384 bytes, and fetching it fills the core's queue of misses: 6 to 7% of row A. A vote needs two of its lines.
- Rows and records are moved by value, for 7%.
- Reading a shard's deliveries walks its ring four times, for 4%.

Together those are under a fifth. Half needs applying in parallel, or replicas that apply less than everything.
