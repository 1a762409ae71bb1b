# What the first fixes after 0.2.0 cost

c84d6e52 and 02264763 ran in turn, three times each, on 32 otherwise idle cores: `scripts/benchmark D A@450000 --seconds 5 --warmup 2`. No run broke a promise.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| at 45,000 a second: p50 to decided, ms | 7.34, 7.26, 6.66 | 7.11, 7.00, 6.57 |
| its p99 | 13.9, 12.4, 10.3 | 12.2, 11.9, 12.4 |
| the servers' cores | 7.87, 7.86, 7.47 | 7.80, 7.76, 7.51 |
| overloaded: thousands carried a second | 388, 354, 370 | 363, 394, 379 |

So no cost shows on that path. These rows have no HTTP worker, PostgreSQL shard, token or bulk change, and those are where the fixes add work:

| | |
| --- | --- |
| a job over HTTP | starts after two commits and a round trip to its gateway. Not timed |
| a prepared decision in PostgreSQL | one more statement. Not timed |
| an order in a secured cluster, before version 6 | one more commit. Not timed |
| a bulk retry of 2,000 jobs | 6.0 s against 0.09 s if they share one concurrency key, and 0.19 s against 0.08 s with 100 keys. One run each, on a busy machine |
