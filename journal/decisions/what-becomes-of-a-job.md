# What becomes of a job

Ordinary use gave wrong results in ways that had one root: the state knew only "succeeded" and "failed", and never asked whose fault an ending was, or whether a job was ready in more than name.
[docs/guides/jobs.md](../../docs/guides/jobs.md) has the rules. This is why they are those.

| seen at 1ceb87d | now, on real processes |
| --- | --- |
| a Go worker missed its transaction's row in 465 of 500 orders | with a shard paused after its vote, the job waits |
| one broken worker of four failed 62 to 82 of 240 jobs of 1 s, and 182 of 240 of 40 s | 0 of 240 of 1 s. The long form was not run again |
| one job that crashed its worker failed all 7 beside it | all 7 succeed, in 23 s |
| a carrier saw `ship-9` and `ship-9.retry` | it sees `ship-9` twice |
| 8 of 200 instant jobs ran in 12 s beside a queue of slow ones | 200 |

Only the designs that were chosen were built. The others were rejected by argument, and have no numbers. The cost to the hot path was not measured.

## Holding a transaction's jobs

The job gets its row at the decision, in a phase of its own, and not when the transaction retires. Otherwise it would read `not_found` after `committed`, and could not be cancelled.
Releasing is due work, since one acknowledgement can free 64 jobs. Losses go through the same queue, in order: otherwise, with a small budget, the shard's acknowledgement could release jobs that had yet to be lost.
Only a shard that has not applied the commit can lose the job. One that applies it and then loses its disk is like one that does so after the job has run.

## Who pays for a lost worker

| option | why not |
| --- | --- |
| back off with jitter, and charge as before | under a backlog the crash always has new neighbours, and one with a single attempt fails |
| never charge a loss | the crashing job runs for ever |
| run alone after a second loss | a worker with 1,000 slots that is killed twice then runs its jobs one at a time |
| **cut the company to an eighth at each loss, and charge only a loss alone** | chosen. 8 slots reach "alone" in one step, and 1,000 in three |

A lone loss still counts, as it did. A shared one does not even with `max_attempts` of 1, which is a change that programs can see: `at_most_once` is the way to forbid a second start.
A worker must be drained for a suspect, or a backlog starves it. Draining without a limit would let one ten-hour job idle a worker, so it ends after a minute. That minute is timed on the worker and not on the job: timed on the job, a line of suspects would all run out of patience and crash together.

## A broken worker

Judging a worker by "it fails what others complete" needs the others to complete something, and with jobs of 40 s the broken one has by then taken an attempt from the whole backlog. So three failures in a row are enough, and they matter only while another worker is sound.
That alone misses a worker that fails only some jobs, so each job also remembers where it failed. Both miss a worker that dies and returns under a new name: it is always empty, and so would get every suspect. Hence the doubt about newcomers that have completed nothing.

Matching jobs to workers under such exclusions is a search. It is bounded by offering only the first few jobs of four lanes to 32 workers, and a pool that is left with a free slot beside a ready job is looked at again every 100 ms.
Tracking each event that could end such a stall (a pause, a patience, a departure from another pool) would have taken three more indexes.
Giving a retry to one chosen worker needs no search, but strands it behind that worker's long job.

## Dead letters

| option | why not |
| --- | --- |
| keep them as rows in memory | they would count as backlog and refuse new work, and those of format 4 are on disk, where applying an entry cannot read |
| rewrite the record when it is resolved | copying records between replicas is safe only because a record never changes |
| **a second record, under an id derived from the job's** | chosen. The check that a key finishes once is then also the check that a chain never forks |

The price is that the first record is never swept. Format 4 gave failed jobs an expiry, and each replica has swept a different part of those that had expired. So the horizon at the upgrade is kept in the state, and all replicas ignore what expired before it.

Following the chain makes a retry unsafe to resend: if the first copy's job fails quickly, the second starts another. The link therefore holds the request's id, which the command, the console and a proxying gateway supply.
Attempts' numbers carry on through a chain, because handlers build transactions' keys from the key and the number.

## A transaction whose job is on record

Taking a job with the same body for a duplicate, and committing the rest, was rejected. The job may have run before this transaction's rows existed, and a caller who resends an order under a new transaction key but the same job key would move its stock twice. The refusal stays, and now says what is true.
For a transaction with no parts neither harm exists, and accepting it would let two jobs finish with the same follow-up. That is not built: it needs the jobs' fingerprints from the disk.

## What the checks found

The simulator's new count of attempts failed restoring seed 3000000083. The count was wrong, not the state: it credited a job with a hand-back that only the lost cluster had seen.
The simulator does not retry or dismiss jobs. Chains are tested in the state and end to end.
