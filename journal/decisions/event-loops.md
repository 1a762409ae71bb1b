# As few event loops as keep up, and fewer hand-offs

## The problem

At 45,000 operations a second, five replicas took 12.6 cores, and their Tokio threads 7.6 of those. With 22,600 connections (row E) the p99 was 200 to 400 ms.
On these virtual machines a wake-up costs tens of microseconds, which is more than relaying a call or stepping consensus does. A pool that steals work wakes a thread at nearly every step.

Each figure here is from **one run of 3 to 5 s,** on 32 virtual cores. [The runs](../runs/event-loops.md) has them all. Times are p50 / p99 to decided, in ms.

## Where row E waits

For a core. It keeps 25 to 27 of the 32 busy: gateways 7, shards' processes 6, replicas 6, clients 4 and workers' processes 2 to 4.5, with 320,000 TCP segments a second.
The busiest gateway and client threads spent 35 to 65% of their time on run queues, and the mean stages inside a replica added up to 7 ms. When the host also took 8 cores away, the p99 was 4 to 7 s.

Two guesses were wrong. Congestion control was not spacing frames: its metric was 0 in every sample. And one thread for each gateway did not halve its cost, which went from 155 µs an operation to 141.
A third of that is sending, with the waking of each receiver, and the rest is flat.

## What was chosen

| change | by itself |
| --- | --- |
| single-threaded loops, more of them only while one is behind | row D: the same threads' cost from 168 µs to 84 to 105. Row A at 225,000 and 330,000: the same cost as before, 33 and 24 µs. Row E: no better |
| whoever has input steps consensus | row F: p50 from 4.8 to 4.3, and 1.79 cores to 1.64. Row D: nothing that showed |
| busy loops poll at intervals: 0.2 ms, or 1 ms while several serve a crowd | row E: 46 / 129 with none, 27 / 116 at 0.5 ms, **22 / 52** at 1 ms. Row D at 0.2 ms: 0.7 cores fewer, and **0.5 ms more** at p50 |
| the SDK's ping timer follows the frames, and the lab flushes on a timer only under faults | row E, together: workers from 58 to 62 µs to 43 to 47 |
| streams start with buffers of 512 bytes | row E: nine gateways' memory from 2,080 MiB to 1,600 |
| small pages for the lab's 2,600 processes | row E: from 49 to 208 huge-page faults a second to about 25. Its effect on the p99 was not timed apart |
| finished keys gather for 8 ms | row E: that thread from 0.37 cores to 0.34, which is within the noise |
| an idle embedded gateway ticks every 20 ms | three idle replicas, with the first two changes: from 10% of a core to 7.9% |

A connection moves between loops with its socket and its tasks. [Lanes](gateway-bytes-and-lanes.md) lost because each had its own gateway and link, and all were always in use. Here there is still one of each.

## Other options

| | |
| --- | --- |
| always one loop | the cheapest: 21 µs at 225,000 a second, and 12 cores against 15. But it was 97% busy, with a p50 of 37 ms against 20, and could carry no more |
| blocking the spare workers of Tokio's pool | not built. A task that has yielded waits on its worker's private list, and would be stuck there |
| adding a loop only if one gets 75% of a core | built. On a full machine a gateway is behind long before that: row E took 61 / 338. The threshold is now 30% |
| the embedded link's three tasks all on the first loop | built. They took 17 µs an operation there, which caps five replicas near 290,000 a second. Each now has a loop of its own when needed |
| polling every 1 ms whenever several loops are in use | built. Row D's p99 was then 22 to 24 in three runs, against 14, and row A's 470 against 111 with no interval, in one. That is the likely cause, so it is now only for crowds. [Later runs](../runs/failover-and-capacity-against-0-1-0.md) left the 0.2 ms only to crowds too |
| the lab's clients polling too (50c6b478) | tried twice, on a host that took 7 cores: they spent a third of their time on run queues, against two thirds. It is the next thing to time |
| the SDK driving HTTP/2 itself, in one task (0c91fdbe) | built. Clients cost 74 µs with it and without, in row D, and 93 in row E. Shards and workers gained about 4% |
| no spacing of frames on the embedded link | row D: 6.7 / 14 against 7.1 / 15. Its one run of row A was spoilt by the host, so it was left |
| Reno in the SDK; holding a shard's frames for 8 ms | each was tried only together with others, and showed nothing beyond the noise |

## The floor, and what is left

Row D has a packet each way for nearly every call, 160,000 segments a second in all, and a third of the loops' time is sending. Each entry costs a replica about 0.2 ms of the log's thread, in two writes and a sync, 0.2 ms of peers' readers, and 0.25 ms of applying.
At an entry each millisecond those three alone are 3.4 cores. So 4 cores need fewer entries, and a p50 of 4 ms needs more. A lone caller's commit takes 1.4 ms, twice. Idle replicas spend half their time on heartbeats.

HTTP with 512 callers showed no change that a busy machine could resolve: 19,000 to 40,000 jobs a second before, and 16,000 to 32,000 after. Its profile is flat, with the allocator first at a tenth.
