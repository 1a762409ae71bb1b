# Review of workers over HTTP

By a model that did not write them (238fc71e). It found no fault in the product. It had read their code before it wrote the incidents, so those may share its blind spots.

## The guide

The shell worker of docs/guides/http-workers.md, cut from a clean clone, ran unchanged beside a `gavel dev` that had been built elsewhere. It completed the guide's job, and one with a slash in its key and shell syntax in its payload. It failed one that was not text.

## The outside check

On a debug build of 209cebae, on a busy machine.

| seed | `http_workers_` | through | result | forgeries caught |
| --- | --- | --- | --- | --- |
| 8201 | `across_failovers` | embedded | held: 960 jobs, 8,263 workers' calls, of which 793 met a fault | 23 of 23 |
| 8204 | `across_failovers` | standalone | held: 960 jobs, 7,087 calls, of which 70 did | 23 of 23 |
| 8202 | `keep_to_the_rules` | standalone | **failed** one trial of 38 | 17 of 17 |
| 8202, 8205 | the same, with that trial replaced | standalone, embedded | held | 17 of 17 |
| 8203, 8206 | `across_a_restore` | embedded, standalone | held | 18 of 18 |

The trial was wrong. It wanted `invalid` for an empty `worker`, but the token does not cover that name, and security.md makes that `forbidden`. It now wants exactly that, and `invalid` for a name that is covered and too long.

## By hand, on three secured replicas

- Heartbeats kept a lease of 1 s for 3 s. An ending got `conflict` while a transaction that would complete the attempt was undecided.
- One name could poll 256 queues, and then got 429.
- 35,000 names took a replica from 112 to 183 MiB, and 35,000 more to 187.
- A viewer's or admin's token that is limited to a queue sees only that queue's failures. It is refused other jobs' histories, and every transaction's.
- An unlimited viewer can read an undecided transaction's payloads in its history. The table of roles allowed that without saying so, and security.md now says it.

Not tried: 65,536 open takes, forgotten endings, and a token that is revoked during a poll.

## Three tests that changed with the console

These were read, and not run.

| | |
| --- | --- |
| `test_a_listing_has_every_page_with_payloads_times_and_errors` | only gains assertions |
| `it_retries_a_failed_job_cancels_the_retry_and_pages_through_workers` | keeps every assertion. It cancels from the retry's own page, and no longer from a row |
| the lab's count of keys | is still exact, unless a workload has both `[controls]` and TLS. Then it may miss as many stray keys as there were cancellations that a commit overruled |
