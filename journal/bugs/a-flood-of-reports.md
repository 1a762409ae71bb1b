# A worker's flood of reports stopped its replica from serving

## How it showed

One worker's token sent about 4 GB of endings, for a dispatch that it never had, in 12 s. Its replica failed a third of the writes, and another saved nothing for 6.9 s.

Every kind of message did it. Two streams flooded one of three replicas for 4 s, on a busy machine, while a client submitted jobs there one by one, with no retries, and waited for an honest worker to finish each.
These are the longest gaps between two jobs, from one run each. Before the fix some calls failed in every case, and after it none did. Only in the earlier runs did the client connect during the flood.

| flood | before | after |
| --- | --- | --- |
| endings, on a stream and on a link | 1.1 s, 1.2 s | 0.20 s, 0.21 s |
| workers' claims, likewise | all 4 s | 0.11 s, 0.20 s |
| acknowledgements, likewise | 3.2 s, 3.2 s | 0.23 s, 0.48 s |
| votes | 1.6 s | 0.16 s |
| inventories | 1.6 s | 0.12 s |
| shards' claims | all 4 s | 0.22 s |
| heartbeats | all 4 s | 0.09 s |

## Cause

Participants' messages went through two queues in order of arrival, with no window. In the gateway they went ahead of all calls, and at 64 MiB it ended the stream of whoever sent next.
In the replica everything waited behind them, and at 128 MiB it stopped serving.

## Fix

Both are now fair queues (`crates/fair-queue`): tokens get equal shares of the bytes, and so do the senders of each token. A queue for each participant would not do, since a token can name any number of them.
The replica lets only a window of them towards the log (`crates/core/src/handler/reports.rs`), and a gateway gives calls every other frame (`crates/gateway/src/backlog.rs`). Without a flood, both queues are empty and are passed by.

When either is full, the token that has most loses its fullest sender's messages, and that sender its stream. The protocol already makes good for a lost stream, with backoff, so no SDK has changed.
A gateway that would otherwise be left idle still passes on the oldest message, so an honest burst that always outruns the link gets through in the end.
Not reading the stream would have held back its heartbeats and pings, and a replica cannot count on a gateway to do so.

## Test

In `crates/core/src/handler/tests.rs`, `no_flood_of_a_participants_messages_holds_up_calls_or_other_participants` tries seven kinds. It and two more, on a token with many names and on a worker that is cut off, fail with the window taken out.
Another shows that ten times Tallowbrook fits while the log stands still. Those in `crates/gateway/src/relay/tests.rs` fail with the gateway's parts taken out.
A Rust worker whose 10,000 jobs ended at once, with 65 KB each, had them all saved in 7 s and ran none twice. So did 20 workers with 500 each.

## Cost

A gateway copies each participant's message; not measured. Results go through one replica at `--window-mib` for each commit at most, where nothing limited them.
A flood is still logged, at the speed of the log, and others' calls wait behind one window of it. A gateway from before the fix passes the replica's notice on, which stops the participant.

## Attack

Honest Go and Python participants were made to outrun the link or the log, with no tokens and a lease of 4 s. All of a worker's jobs ended at once, with 65 KB each. One run each, on a busy machine:

| who | through | all done in | bytes sent, as a multiple of the results |
| --- | --- | --- | --- |
| a Go worker with 3,000 jobs; a Python one | a link of 30 MB/s | 12 s; 11 s | 5.7; 2.8 |
| 20 Go workers with 200 each; 8 Python ones with 500 | the same | 18 s; 13 s | 5.4; 7.1 |
| 60 Go workers with 40 each | 10 MB/s | 25 s | 12 |
| 6 Python workers with 300 each | 5 MB/s | 55 s | 26 |
| 10 Go workers with 500 each; 6 Python ones with 700 | 60 MB/s between replicas | 21 s; 14 s | 4.5; 1.4 |
| a Go shard with 25,000 votes of 4 KB | a link of 10 MB/s | 19 s | 2.4 |

Python's logs showed that gateways and replicas both ended streams. For Go, only the new connections and the repeated bytes show it.
Every job succeeded in its first attempt, with its own result, so no lease was lost. Every transaction was prepared and committed once.
The cost is in the last column: a participant repeats all that is unsettled each time that it claims. On the thin links the gateway also changed its home, up to 55 times in a run.

By reading, no way was found to reorder one participant's messages, or to lose one without its sender having to claim again. A `Departure` that waits is dropped if the replica stops serving, and is then left to the gateway's repeat or the lease.
