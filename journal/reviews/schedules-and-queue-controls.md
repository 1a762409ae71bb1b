# Review of schedules, stuck transactions and the queues' controls

By a model that had not written them: by reading, and on real processes over HTTP through a gateway, with the command, and with the Python and Go SDKs.

## What broke, and is mended

| fault | cause |
| --- | --- |
| one key had two jobs: a tick's, and another that was then cancelled | a retry may have a reserved key if that begins with its job's, and a job may be called `~`. A tick looks no key up |
| `DELETE /v1/shards/NAME` with the body `{"dry_run": true}` removed the shard | the body was not read, although bulk changes take that field there. Schedules and queues ignored their queries likewise |
| a late copy of a deletion took a schedule that had been put since | a deletion that found nothing was not remembered |
| a schedule took the queue `" sms"`, which no worker may serve | only submissions were checked |
| a gateway refused a schedule's lawful payload | JSON's escapes took it past the proxy's 16 KiB |
| `--wait applied` exited with 8, "the wait ran out", for a part that was written off | it had no case for that. It is 1 now, since 3 would invite doing the work again |
| a saved schedule or removal could be answered `recovering`, which says that nothing was appended | the replica stopped between the order and reading its result. Found by reading; **it has no test** |

The others have end-to-end tests, which failed first.

## What held

- No input made a replica panic: times, limits, cursors, filters, and the largest batch.
- The cron library took 2.2 million garbled expressions without a panic. For 4,207 others, around eight changes of the clocks (by 30, 60 and 120 minutes, and at midnight), searching forwards and backwards found the same ticks.
- One run had 11,130 transactions with racing aborts, 250 batches of 1,000, listings, bulk cancellations and a schedule that was deleted and put over and over. The leader was killed three times and paused three times, and a shard was removed.
  No decision changed, the three parts written off were the three listed, exactly their jobs were lost, and no tick was repeated, nor dropped by the schedule that stayed.
- An aborted transaction frees the attempt that it would have completed. A write-off frees concurrency keys.
- After a restore, a doubt could not be aborted, and could be settled once its shard was removed. Each tick had one job, lost or waiting.

## Left as it is

- An expression that matches only in daylight saving's gap, `* * 2 8-14 3 +SUN` in New York, took 1.8 s to refuse in a test build on a busy machine. It holds one of a replica's four threads for disk reads meanwhile.
- A put that races a deletion can be answered `not_found`, naming the deletion, although it was saved first.
- The simulator's referee was found looser than the promises in three places. It let `all` skip a tick after any error of the clock, and not only a leap. It judged a write-off by the transaction, and not by the part. And it excused any quarantine of a shard that had been removed.
