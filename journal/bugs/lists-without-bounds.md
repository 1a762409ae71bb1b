# A viewer's lists and histories took memory and the disk without bound

## How it showed

Each with 3,000 requests open, for 4 s:

- 2,000 workers shared one list of 1,024 queues, and listing them took the replica to 1,013 MiB. At the limits of the state, one listing would be 10 GB.
- Histories of a failed job of 1 MB took it to 707 MiB.
- Lists of the failed jobs of a queue that had none kept `/metrics` from answering within 3 s.
- Requests for the status, beside large submissions, made gaps of 0.7 s between jobs.

## Cause

The state keeps a shared list once, and a listing repeated it for each worker. A history kept its record while it waited for further reads. A search read every failed job in one turn at the disk, even after its caller had left.
Each status was a task for the core's thread, which decodes the uncommitted log for it.

## Fix

A listing shares 32 MiB among the workers' queues. Lists of queues, shards and workers are built one at a time, with rests. Histories and searches run 64 at a time, and a search reads 8 MiB in a turn. Requests for the status share one look.

## Test

`workers_that_share_a_long_list_of_queues_make_no_huge_listing` in `crates/cli/tests/e2e/security/hoarding.rs` failed before the fix. Those in `crates/server/src/api/tests.rs`, `job_lists.rs` and `monitor/listings.rs` fail with their limits taken out.
The four cases now give 335 MiB, 490 MiB, 0.09 s and 0.23 s, from one run each.

## Cost

With 20,000 workers, a listing names about 38 queues of each, and then says how many more there are. Viewers still wait for each other.
