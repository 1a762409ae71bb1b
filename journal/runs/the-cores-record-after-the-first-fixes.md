# The core's record after the first fixes

A model tested the release build of a65b1ea3 on real processes, on six cores of a busy machine. No run lost acknowledged work, applied a decision twice, gave a stale read or panicked.

## Bugs

- [Follow-up jobs fill the disks](../bugs/follow-up-jobs-fill-the-disks.md), and stop every replica.
- [An overload sheds heartbeats on slow disks.](../bugs/overload-sheds-heartbeats-on-slow-disks.md)
- [A lapsed lease hides a worker's other jobs.](../bugs/lapsed-lease-hides-a-workers-other-jobs.md)
- [A bulk retry shuffles delayed jobs.](../bugs/bulk-retry-shuffles-delayed-jobs.md)
- [An expired key is called invalid.](../bugs/expired-key-is-called-invalid.md) Only this one came from a record. The others came from reading.
- [A rate limit falls short over HTTP.](../bugs/rate-limit-falls-short-over-http.md)

## Runs

| checker | runs | keys | offered a second | |
| --- | --: | --: | --- | --- |
| the tester's own, on the Go SDK and HTTP | 25 | 4.9 million | up to 14,000, of which 8,000 to 9,000 were sent | three or five replicas and three gateways in three zones; about 750 faults; 414 shards removed; ten raises from 0.2.0 |
| the lab | 1 | 3.4 million | 45,000 | overloaded: it did 37,500, with a p99 of a minute |
| the lab | 1 | 1.3 million | 18,000 | TLS, and a zone lost twice |
| probes alone | 5 | | about 150 | 55 rounds of 9 s, in which a minority's links were cut or lost large packets |

The first row's faults were kills, pauses, cuts, loss of large or random packets, resets, lost zones, one wrong clock, syncs of up to 0.95 s, replacements, and disks that were full, wiped, old or damaged.
In its longest run, the index was merged about ten times meanwhile. Its files were in memory, so a power cut lost witnesses and no writes.
That checker is not in the repository. It caught 0.2.0's bulk bugs within seconds, and was not otherwise shown able to fail.

## Verdicts

The numbers are those of the list that 0.2.0 was tested against. *Held* means in these runs.

| promises | verdict | |
| --- | --- | --- |
| B1 to B5, B10, B17, P1 to P4, P6, P81: durability, one effect, agreement | held | every key was read back, and the digests agreed |
| B6 to B9, P76 to P79: fencing | held | by the lab. Truncations were not counted |
| B11, P83: errors without a majority | not judged | errors came, but were not timed against the 2 s |
| B12, P82, P84, P86, P88 to P92, P94: service resumes | held, but on slow disks | with every sync at 0.95 s among other faults, the longest gaps were 5.6 and 8.4 s. The shorter bounds were not judged |
| P7: damaged pages | held | only that no answer was wrong |
| P9: full disks | **broken** | by follow-up jobs |
| P10, P14, P18 to P21: repeats, refusals and reads | held | |
| P13: expiry | **broken** | only the code of the answer. Nothing ran again |
| P17, P45, P64, P65: one wrong clock, delays, ticks | held | none over 12 ms early, and no tick missing through edits |
| P28, P29, P32, P33, P38, P42: transactions | held | also on the stock shards of 0.1.0 and 0.2.0 |
| P39: removing a shard | held | every part that was written off had been listed |
| P40, P41, P46, P141, P142: attempts | held | |
| P44, P50: blame for a lost worker | **broken** | after a lapsed lease |
| P48, P117: healthy workers in an overload | **broken** | over HTTP, on slow disks |
| P55 to P59, P63: order, limits, the shelf | held | a rate can fall short |
| P52, P71, P74, P75: lists, and bulk calls that are repeated, late or overlap | held for what is taken and counted; **broken** for order | |
| P98, P113, P114: replacements and the raise | held | also with a fault during the raise. No rollback was tried |
| P144: takes that close | not judged | see the first lead |
| B13 to B16, and all others | not judged | |

## Leads

- In two runs, six jobs were started for takes that no worker was waiting on, and one was seen to end as `lost`. Both runs paused or cut off the nodes that workers called. Five runs with only one or a few kinds of fault did not repeat it.
- With syncs of 0.5 s and a flood, the cluster answered `no_quorum` for some seconds, with no election. A new segment is the likely cause.
- With syncs of 0.5 s, the first decision after a failover took 6.1 s on a shard of 0.1.0, and 3.1 s on a new one. At 0.9 s it took 11.5 and 6.1.
- A follower whose link to the leader loses large packets can refuse its own HTTP callers for as long as that lasts. Gateways and SDKs were always served within 2 s.
- By reading: congestion does not lengthen an HTTP worker's lease as it does a stream's; a transaction that completes a job is shed with new ones; and a late copy of a queue's change is obeyed after 4,096 other orders.
