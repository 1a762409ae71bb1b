# The lab: how to record a history that can be believed

The lab was written from the promises and the SDK, without reading the server. It had to check every key of runs with
tens of millions of them, while sharing a machine with the cluster.

## Keys that carry their own number

| option | cost for each mention of a key |
| --- | --- |
| write the key and the payload | 36 bytes, and 128 to 2,048 more |
| write a hash of the key | 8 bytes, but the checker must keep a table to learn what was asked for |
| **make the key from a number, reversibly** | about 6 bytes, and no table |

A UUID's 62 low random bits hold the operation's number, through a Feistel permutation, so the key store still sees scattered keys. Shards,
amounts, payloads and delays all follow from that number and the seed. Participants write only a CRC of what they got. A run of the peak's
shape wrote 501 MB for 3.49 million keys: 144 bytes a key, for about eight events.

## Killed processes

A shard calls `commit` before its batch is saved, so after a crash the same call is rightly made again. Counting calls would report that
as a double effect, and recording only after the save would miss a real one.

So the history is a write-ahead log. It is flushed to the kernel before each write to the shard's disk, and each start records the position found there.
An act counts if its batch is at or below every later start's position. That also exposes a shard that was trusted with an old disk: its acts stop counting.
A shared memory map would have saved one system call a batch, but all file-system work was 0.2% of the machine in a profile of the peak.

## Sorting, not folding

Linearizability needs all of a key's events together, and checks written over a slice are far easier to read than a state machine for each key. The checker
sorts events by key, in 256 piles at once. Past 48 million events it reads the files again for each share of the keys, so memory for events is bounded.
What still grows is 8 bytes for each measured wait, which buys exact percentiles over any window, and one entry for each item of stock.

## Who had a majority

Asking the replicas would be trusting them. The lab derives it from the faults, twice: generously, to find when a write *must* be refused, and meanly, to
find when one *must* be served. Between the two, either answer passes.

The SDK retries refusals away, so they never reach the history. Probes exist for that reason: one unary write to one replica, never repeated.

## Faults

- **Deafness.** Dropping every packet in one direction stops TCP in both, because acknowledgements are lost too. `deafen` and `hold` drop only packets that carry data.
- **Confirmation.** A rule's counter stays at 0 on a link that happens to be idle, so each rule is tested with datagrams. A power cut must lose a canary file. To
  confirm it end to end, `total-power-loss` was run once with the replicas' `fsync` and `fdatasync` made empty by `LD_PRELOAD`: the log went back, the shards were quarantined for being ahead of it, and the run failed.
- **Orphans.** A replica's count of its uncommitted operations is its own word. `search_disk` looks for the keys' text in the dead replica's files instead.
- **Choosing a leader from outside.** Pausing leaders until the right one wins is a lottery. Cutting the links among all the others leaves only one that can win.
- **A shard that lost its disk** is quarantined, and its transactions then wait for ever. Letting it accept the loss would have meant excusing it from the checks,
  so the lab keeps its true disk and puts that back.

## What a load process can carry

With 20,000 connections each operation has its own packets, and cost a load process about 120 µs (64 CPU-seconds for 540,000). With 64 it cost 38 µs at the same rate. In the first profile the
lab's own code was 2% of its processes' time; the rest was the kernel, Tokio and HTTP/2. The first rule, 50,000 operations a second for each process, assumed batching and
starved the generator. The number of processes now depends on how many clients share the rate.
