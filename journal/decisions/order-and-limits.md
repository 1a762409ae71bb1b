# Order by key, queues' limits and `run_at`

## The problem

Tried as a new user would, 33 of 100 parcels with five events each were handled out of order, and 610 of 2,000 jobs failed for good against a carrier that allows five calls a second.
The rules below are applied from the log, so they hold exactly through a failover. [docs/guides/jobs.md](../../docs/guides/jobs.md) states them for users.

## Concurrency keys

| when a job meets its key | |
| --- | --- |
| at the front of its queue | A key costs memory only while it is active. But a later job of higher priority, or on another queue, gets there first, so the order saved is lost |
| a ticket when saved, checked at the front | The order holds. But a hot key's million jobs are all read and set aside before the job behind them starts, and cancellations leave gaps in the tickets to be remembered |
| one lane that all keyed jobs pass in order, which stops when there are too many keys | Memory is bounded, but one queue without workers stops every other's keyed jobs |
| **when it is saved** | Chosen. Only a key's next job is ever in a ready lane, so placement knows nothing of keys. The price is a row for each key, about 100 bytes, even if its jobs are shelved |

These were weighed on paper, and only the last was built. Admission counts those rows, so `--backlog-mib` bounds the keys with waiting jobs. Two million keys of five jobs each fitted in the default.
With each key's five jobs on different queues, refusals began at 4.4 million jobs.

With a limit above 1, a key's next job becomes ready only once the last has *started*. Otherwise priorities could still reorder those that are ready.

A lane for each key would make pages of four jobs, each padded to 4 KiB. So a queue has one lane of blocked jobs, ordered by how long each key has been in use. A hot key's jobs are then neighbours, and so are
small keys that will be needed at about the same time. A key reads its next page only when it is free. Reading ahead would bring back a page for every key that is in a backoff, which is all of them when a carrier is down.

## Rates

| | the most starts in one second, at five a second |
| --- | --: |
| a token bucket that holds a second | 10 |
| a sliding window | 5, but all in one instant, so jitter shows the carrier 10 |
| **evenly spaced slots, kept for 100 ms** | 6 |

With no slots kept, a queue would start one job for each entry at most. So a cluster whose entries are over 100 ms apart falls short of the rate.

## Slow queues

Each free slot goes to the queue that runs fewest. Rates and the shelf made a hole in that rule: in the moment that a quick queue waits for its next slot or page, a slow queue takes every slot, and keeps them.
Two tests showed it. A pool now keeps its last free slot for such a queue, if that runs nothing.

No slot is kept for a queue that is empty, or a worker with two queues could never use all its slots. `max_running` on the slow queue does that.

## `run_at`

Turning it into a delay when it is saved would move it by every time that all replicas are down, since the log's time stands still then. So it has lanes of its own, on the cluster's wall clock.

## The cost when unused

A job without these options has the same fingerprint and the same bytes in the log, since they follow its payload only if present. Its row is still 256 bytes.
`cargo run --release -p gavel-state --example apply -- 6` gave these medians, in ns an operation, in three alternating runs on a quiet machine. The shelf is included.

| mix | before | after | change in the median |
| --- | --- | --- | --: |
| tallowbrook | 1,034; 1,020; 1,008 | 1,030; 1,061; 1,042 | +2.2% |
| mixed | 1,888; 1,889; 1,920 | 1,966; 1,891; 2,067 | +4.1% |

The ranges overlap, but the second is above the aim of 3%. No new function is among the 40 largest in a profile.
