# Writing the log

## The problem

A million operations a second are 330 MB of log on each replica. Five replicas at 450,000 on one disk write 740 MB a second. Segments grew as they were written, through the page cache, so each sync also wrote the file's metadata.
With the log alone at that rate, an entry's p99 wait was 33 to 104 ms.

## What was chosen

The figures are from `crates/storage/examples/log.rs` unless they say otherwise. [The runs](../runs/the-logs-path.md) have them all.

| | | at 450,000 a second, five logs on one disk |
| --- | --- | --- |
| direct writes, into growing files | a third less processor time, and no quicker | p50 of 2.1 to 5.3 ms, against 1.6 to 4.8 |
| `fallocate` | no gain in a small C program: the first write to each block still changes metadata | |
| zeros ahead of every segment | worse, since the disk takes everything twice | 5.4 to 15 ms |
| **writing over trimmed segments** | chosen | 0.74 to 1.4 ms, and a p99 of 2.8 to 24 |
| **zeros, only while syncs average under 64 KiB** | chosen, for a log that is not yet long enough to trim. At 45,000 a second it saves 7 to 30% of the thread's time, and little of the wait | |

A new cluster takes no room in advance. Zeros are written for one segment at a time, once the one before is an eighth full. Reuse begins when the log passes `log-mib`, so at 450,000 a second the first 14 s are slower than the rest.

## Old frames never pass

Each frame's checksum is seeded with the one before, so an old frame passes only as garbage would, and must also start exactly where the new ones end.
A spare keeps its old name until its new preamble is durable. A start thus finds an old segment, a stray that it removes, or a whole new segment, and never a new name on old contents.
Each write ends with a header of zeros, so what follows is not reported as a tear. If the persist record of a reused file is garbled, nothing shows where the frames should end, and the log counts as damaged.

## A wrong guess

I expected direct writes to carry more, and at a million a second they carried less than the page cache. The device is handed the buffer's pages one by one, while the cache has large ones. Five writers of 2 MiB at a time, in a small C program on a busy machine, in MB a second:

| | growing | writing over | reading, alone |
| --- | --- | --- | --- |
| through the cache | 1,500 to 1,701 | 2,004 to 2,182 | 1,044 to 2,209 |
| direct, from small pages | 1,003 to 1,108 | 973 to 1,136 | 1,012 to 1,410 |
| **direct, from huge pages** | 1,982 to 2,062 | 2,532 to 3,406 | 2,575 to 4,158 |

So the buffer asks for transparent huge pages. A machine that has them set to `never` gets the middle row.

## What it costs

The frames and [the intent](one-sync.md) are two writes in turn, which the cache would have sent together. That is about 0.1 ms here, and is what keeps a power cut from leaving doubt. On a network disk, where a write is slow and a flush is free, it may cancel the gain of one sync. That was not measured.
A new segment still takes three syncs on the writing thread, nine times a second at 450,000.
