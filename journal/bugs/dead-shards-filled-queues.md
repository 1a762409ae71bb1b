# Dead shards got plain jobs refused, and stalled a shelved queue

Found by a model testing the state machine, in 0.2.0, on real processes.

## How it showed

Transactions with jobs were sent to a dead shard until they were refused. Then 1,239 of 1,500 plain jobs were `overloaded`. With three dead shards, 979 ready jobs stayed on the shelf beside 49 free slots.

## Cause

An undecided transaction's jobs were charged both to its shards and to their queues, and cannot be shelved. The jobs of a commit that a shard had yet to apply were charged only to their queues, so a shard that votes and never applies did the same.

## Fix

From cluster version 6, a job is charged to its transaction's shards until they have applied it, and only then to its queue. The reading back of pages leaves such jobs out at any version, since that is not replicated.

With no shelf, nothing could take a returning shard's jobs out of memory. So then a transaction for a shard that is behind is still admitted by the old count.

## Cost

When dead shards return, their jobs can take memory past `--backlog-mib` until the sweep has shelved them. A held job shows in the gauges of both transactions and jobs.

## Tests

`stuck_shards_get_no_other_job_refused`, and `stuck_shards_keep_no_page_on_the_shelf`, in which the audit found the page that was never read. On real processes: `regressions/run dead_shards_get_plain_jobs_refused`.
