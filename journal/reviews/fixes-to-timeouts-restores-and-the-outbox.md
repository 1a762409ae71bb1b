# The fixes to timeouts, restores, the SDKs and the outbox

A model testing the edges read these fixes, and attacked them on real processes for half an hour, in 33aba6fc, 7033febc and debug builds near them. Each find repeated at least three times, and has a control.

| commit | what ran | result |
| --- | --- | --- |
| 27a4322d, timeouts on streams | a gateway's restart across a deadline | **regression:** a job that had ended in time timed out. `gateway_restart_times_out_a_finished_job` |
| the same | a silent worker, and then a stall of the leader | **the job is charged,** as before the fix. `leaders_stall_passes_for_a_workers_life` |
| 6b0fdd4c, timeouts over HTTP | a dead worker's successor calls about a job of its own | **regression:** a bystander is charged. `successors_call_charges_a_timeout` |
| both | five runs of about 520 jobs with short timeouts and cancellations, while leaders, gateways and workers were killed or paused. Half the stream workers were 0.2.0's, and in two runs, at cluster version 5, so was a gateway | held: all ended, no attempt started twice, no final state changed |
| both | a restart, and restores, while attempts were overdue | held |
| b0b76d1a, a program's output | six programs under four timeouts | **regression from 0.2.0:** a filter that fits in the timeout fails its job. `filter_within_the_timeout_fails_the_job` |
| c21dffc2, late losses | 24 random restores of up to 12,000 jobs, with reads, cancellations and second restores | **regression:** one running job stalls the reopening for all queues. `running_job_stalls_the_reopening`. After a second restore, a few jobs due in the same millisecond changed places |
| 3ebc741a, an emptied shard | the restore, repeated | **the doubt is aborted again.** `emptied_shard_aborts_a_doubt_in_a_repeated_restore` |
| d275e338 and f9abfe1e, the count of shards | their cases; a new shard in the first restored cluster | **it is counted for the missing one** if it had work before any old shard returned, as before. `new_shard_stands_in_for_a_missing_one` |
| 9914f081, deferred lines | 12 random outboxes, with locked rows and a killed relay | order held in the 7 that drained. **A line of 20 or 40 queues still crawled.** `deferred_line_of_many_queues_crawls` |
| e62a33c0, eager tasks | Python 3.13's own factory, beside Go's and Python's workers of this tree and of 0.2.0; 1,800 jobs with timeouts, and killed leaders | held |
| 4c2d4042, generators | a handler that returns `Path.glob(...)` | **regression:** its job failed after its work. `python_handler_that_returns_an_iterator_fails` |
| 6e8abc08, Python's batches | nine bad values | held |
| a719d52e, byte order marks | five HTTP bodies | one before a cancellation's `{}` was still refused |
| 6a7447d3, 0983c058, a0e394fa, 75df4b5c | only read, and their own cases run | held |
| c36166dd, schedules | only read | a deletion that found nothing is not among a schedule's own changes |
| 295746bb and 3f04c81d, full disks | only read | |

**The answers to these finds** were read. On their authors' builds, the cases of the gateway, the successor, the filter, the reopening, the emptied shard and the outbox passed once each. The answer about generators was only read.
Since the filter's, `sleep 100 & echo hi` succeeds with `result dropped` if under about a second is left. Release 0.2.0 timed it out.

**Not tried:** a damaged page during a reopening; an outage that puts a timeout back while a filter runs; shards on this SDK under 0.2.0's replicas. A gateway that was paused for 1 s across a deadline timed out a finished job in every build, 0.2.0 included.
