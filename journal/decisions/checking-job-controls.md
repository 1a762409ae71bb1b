# Checking keys, limits and schedules on a real cluster

## The problem

The simulator judges order by key, queues' limits and ticks from the log. The lab, which runs real processes, sent none of them. Nor did it cancel a job, give one a priority or a timeout, or complete one by a transaction.

## Where the load lives

| option | |
| --- | --- |
| in the ordinary load and its history | Not built. That history stores a number for each operation, and is judged one key at a time, in piles on disk. These rules compare jobs with each other, and need each attempt's end, which would add a record to every job of every benchmark |
| a fourth kind of process | Not built. Faults could then hit its workers, but every fault, the firewall and the runs on several machines would have to know the kind |
| **a second load inside `gavel-lab run`** | Chosen. Without `[controls]` none of its code runs. Its client, workers and shard share one clock and one history. The price is that faults reach them only through the servers, and that the history must fit in memory |

## Judging the log's rules from outside

The promises are about starts in the log. A worker that was cut off is sent many attempts at once, so judging rates and pauses by when handlers were called would blame a sound cluster.
Counting from when each job was sent is sound, but under a backlog it only bounds the whole run's average, and would miss a burst after a failover.

Tokens rise across all jobs. So an attempt started in the log after every job with a lower token had been sent, and the jobs on the unlimited queues, which start at once, pin that down to a few milliseconds. The rate is checked against the documented bound, with no slack.
To see how sharp that is, one real history at 40 a second, with `max_running` 3, was judged again under stricter limits:

| judged as | violations |
| --- | --: |
| as run | 0 |
| 39 a second | 216 |
| 38 a second | 291 |
| 36 a second | 350 |
| `max_running` 2 | 504 |

An overlap counts only attempts whose own result is on record, since any other may have ended in the log while its handler ran on.

## Runs

Each of `workloads/job-controls.toml`, with a debug build, on ten cores of a busy machine.

| run | keys checked | |
| --- | --: | --- |
| `--scale 0.1` | 11,074 | passed |
| full size | 106,548 | passed |
| `--scale 0.1`, with TLS and two gateways | 11,270 | failed `replicas_agree`: the replicas held 331 more keys than the clients had found |
| the same, once the checker was mended | 11,266 | passed |

That failure was the checker's. With tokens, a cancellation leaves a record of who asked for it. The first guess, one for each cancelled job, gave 325. The other six were put down to cancellations that waited for a transaction, which then committed: `State::cancel_by` records those too.
A client cannot tell such a one from one that came just too late, so for these jobs alone the count is a range. The test in CI runs with TLS, so that it covers this.
