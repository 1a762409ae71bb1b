# Bounds: what one bad neighbour can take

Every queue had a limit from the start. Two reviews, attacking real processes, showed that this is not the same as being safe.

| attack | result | now |
| --- | --- | --- |
| 537 transactions, each a tiny part on a dead shard and a 1 MB job | They were aborted, but held the shared budget until the shard returned. Every other transaction was refused. | A shard is charged for the whole of each transaction that waits for *it*, and may hold a quarter of what is still free. |
| jobs on a queue with no workers | The same, for all queues. | A queue may hold as much as is still free, so one alone stops at half. |
| a 34 KB frame asking 2,000 times for a failed job | 2.2 GB resident: replies were counted in batches, not bytes. | Large answers share 256 MiB until they are sent. |
| 99,000 waits on one key, ending together | A quadratic loop stalled the leader for 4.7 s, and cost an election. | Sets instead of lists, and 4,096 requests to a frame. |
| 1,100 idle connections, with 1,024 files allowed | The log could not open its next segment, and the replica stopped. | 512 files are kept back, and further connections are closed. |

**Why a share of what is free,** and not a fixed cap: a cap small enough for ten dead shards is too small for one busy one. Network switches divide their buffers
this way for the same reason.

**A wrong guess.** A shard's backlog first counted all its unfinished parts. But a healthy shard's parts wait just as long when their partner is dead, so both
reached the cap together. Only what a shard itself owes is counted now.

**Not bounded yet:** the number of shard names and worker sessions, and how long one call may ask to wait. Those need credentials.
