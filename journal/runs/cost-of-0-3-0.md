# What the fixes of 0.3.0 cost

0.2.0 (c84d6e52) and a later commit ran in turn, three times each, on 32 otherwise idle cores: `scripts/benchmark D A@450000 --seconds 5 --warmup 2 --threads 0`. No run broke a promise.
The second pair has the product's last code. The pairs ran on different machines, so compare only within one.

| | 0.2.0 | a0f2cf02 | 0.2.0 | 084ae684 |
| --- | --- | --- | --- | --- |
| at 45,000 a second: p50 to decided, ms | 6.91, 6.97, 6.90 | 7.29, 7.04, 6.83 | 7.24, 7.29, 7.42 | 7.30, 7.22, 7.15 |
| its p99 | 20.3, 10.7, 13.5 | 12.4, 13.9, 11.9 | 19.6, 14.8, 14.9 | 13.5, 12.0, 13.2 |
| the servers' cores | 7.64, 7.83, 7.54 | 7.98, 7.88, 7.67 | 7.92, 7.89, 8.02 | 8.08, 8.01, 8.03 |
| overloaded: thousands carried a second | 338, 321, 422 | 368, 339, 259 | 316, 327, 304 | 300, 333, 296 |

The last overloaded median is 5% lower, and the ranges overlap. It was 6% lower [after the second fixes](cost-of-the-second-fixes-after-0-2-0.md), and level for a0f2cf02, so a few percent may be real. Three runs cannot tell.
These rows have no limited queue, HTTP worker, token or PostgreSQL shard, and those were not timed.
