# The redesign, merged

## The roofline

At 450,000 operations a second, 32 cores give 71 µs for each operation, and a p99 of 50 ms needs some of that idle. So we set budgets that add up to 44 µs.
One thread applies every operation, and has 2.2 µs for each. The log is about 330 bytes an operation, or 740 MB a second from five replicas on one disk.

| µs an operation, over all five replicas | budget | as first merged (e1401f54), saturated |
| --- | --: | --: |
| applying | 4 | 14.4 to 16.0 |
| the archive | 3.5 | 3.5 to 3.6 |
| consensus, the log and peers | 4 | 8.5 to 9.2 |
| snapshots | none | 0.8 to 3.2 |
| links and gateways | 12 | 24.0 to 25.3 |
| the lab, with the SDK | 20 | 37 to 39 |

The last two include the refusals and retries of an overload. The applying thread was 86 to 93% busy, and was the limit. It took 3 µs on each replica, where the state alone takes 1.1 in its benchmark.

## The first runs

Three runs of 4 s on a quiet machine, by `scripts/benchmark --seconds 4 --warmup 2 --set drain_s=8`, alternated with gateways that have a thread for each lane. No history had a violation.

| offered | figure | e1401f54 | with lanes |
| --- | --- | --- | --- |
| 45,000 | p50 to decided, ms | 7.7, 7.8, 8.1 | 8.5, 8.5, 8.6 |
| | p99 | 12.7, 12.6, 13.4 | 12.9, 12.3, 13.1 |
| | the replicas' cores | 12.7, 12.6, 12.8 | 13.8, 13.8, 13.8 |
| 225,000 | p50 | 54, 21, 23 | 33, 34, 31 |
| | p99 | 713, 64, 242 | 734, 140, 143 |
| 450,000 | carried, thousands a second | 266, 289, 290 | no run ended within the 22 s allowed |

We had guessed that cheaper operations would free cores at 45,000 a second. They did not: the time saved went into more, smaller frames, and Tokio's threads alone took 170 µs an operation.
