# S10: with very many queues, each read of `/metrics` cost an election

## How it showed

With 600,000 jobs on a queue each, five scrapes of the leader cost five elections.

## Cause

Queues were unbounded, and were sorted on the core's thread for each scrape.

## Fix

At most 32,768 queues have jobs, and as many again if they have workers. A transaction holds its jobs' queues from its start, so commits cannot pass the limit. The core only copies the counts, and the API's task sorts them.

## Test

`there_are_only_so_many_queues_and_those_without_workers_leave_room_for_others`, in `crates/core/src/state/tests/names.rs`. `regressions/cases/many_queues_stall_each_scrape.py` times the scrapes.

## Cost

A queue for each customer stops working at 32,768 customers with waiting jobs, unless workers serve those queues.

## Attack

`many_queues_stall_each_scrape` and one of the two original scripts hold. The other cannot set itself up, since its 600,000 queues are refused. The test fails without the limit.
