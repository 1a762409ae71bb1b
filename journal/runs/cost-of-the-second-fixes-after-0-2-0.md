# What the second fixes after 0.2.0 cost

c84d6e52 and ec6eef65 ran in turn, three times each, on 32 otherwise idle cores: `scripts/benchmark D A@450000 --seconds 5 --warmup 2`. No run broke a promise.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| at 45,000 a second: p50 to decided, ms | 7.69, 6.79, 7.00 | 6.84, 6.93, 6.95 |
| its p99 | 24.9, 10.9, 11.7 | 11.1, 11.0, 13.5 |
| the servers' cores | 7.96, 7.62, 7.79 | 7.82, 7.87, 7.63 |
| overloaded: thousands carried a second | 340, 374, 361 | 329, 339, 371 |

The overloaded median is 6% lower, and the ranges overlap. These rows have no limited queue, HTTP worker, token or PostgreSQL shard, and those were not timed.
A Go shard now checks what it reads from its file: its benchmark went from 1.6 to 4.7 ms for 100 keys, in one run each on a busy machine.
