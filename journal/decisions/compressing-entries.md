# Compressing entries

## The problem

The leader sends each entry four times, so near 300,000 operations a second it fills a link of 3 to 4 Gbit/s. Every replica also writes it.

## Where the bytes go

One segment of row A's mix at 225,000 a second, with 50,519 operations in 113 entries, was parsed field by field.

| for each operation | bytes |
| --- | --: |
| parts' payloads | 113 |
| jobs' payloads | 61 |
| votes' details | 39 |
| the key's text, id and fingerprint | 36, 24 and 16 |
| the rest of shards' and workers' reports | 12 and 5 |
| names of shards and queues | 11 and 2.5 |
| terms, lengths and other framing | 22 |
| **in all** | **342** |

A frame adds about 147 bytes, which matters only to a lone caller.

At 45,000 a second a replica wrote 950 bytes for each. By arithmetic, a sync there has 16 KiB of entries, and writes two more blocks of 4 KiB: the one in which the last sync ended, and the persist record. That makes about 520.
Most of the rest is zeros, which each new segment is filled with until old ones are reused. [That now ends](keeping-less-log.md) after about 400 MiB of log, and not 2 GiB.

## Which library

I expected nothing, since the lab's payloads are random but for a few words. So the same entries were also tried with each payload replaced by JSON of its length: orders, with random ids, prices and addresses.
These are the C libraries, on a busy machine. Times are in µs for an operation.

| | the lab's: bytes | to compress | to expand | JSON: bytes | to compress | to expand |
| --- | --: | --: | --: | --: | --: | --: |
| none | 342 | | | 342 | | |
| **LZ4, whole entries of 150 KB** | **242** | 0.63 | 0.07 | **163** | 0.58 | 0.09 |
| LZ4, pieces of 16 KiB | 243 | 0.57 | 0.11 | 169 | 0.58 | 0.14 |
| LZ4, pieces of 2 KiB | 258 | 0.83 | 0.35 | 192 | 0.86 | 0.37 |
| Zstandard at level -1 | 225 | 0.94 | 0.18 | 140 | 0.91 | 0.25 |
| Zstandard at level 1 | 213 | 1.37 | 0.38 | 119 | 1.17 | 0.35 |

Zstandard at level 1 would take 60% of the leader's consensus thread at 450,000 a second. LZ4 was in the build already, as `lz4_flex`. An entry is compressed once, so it does not matter if the library's output changes.

## Where

The leader compresses a whole entry, and each replica expands it as it hands it over. Consensus, its cache and the disk see only the small form. The state sees only the old one, so it did not change, and the applying thread pays nothing.

| not built | why |
| --- | --- |
| compressing each parcel at its handler | It would spread the work, and shrink the hop to the leader. But the state would have to open parcels, or each replica to rebuild the entry. **Try it if the leader's consensus thread becomes the limit** |
| compressing in the log's writer and on each connection | nine times, and not once |
| a tighter encoding | A UUID as 16 bytes would save 20, and numbers for shards about 8. LZ4 has taken part of that. Deriving the key's id would put a hash on the applying thread |
| blocks of 512 bytes | It would save 7 KiB of each sync, but a disk with larger sectors would read before each write |
| no persist record | [It tells damage from a torn write](one-sync.md) |

Only entries of 32 or more operations, and up to 1 MiB, are compressed. So a lone caller and an idle cluster pay nothing, and large payloads, which come few to an entry, gain nothing.
The disks' allowance is charged the expanded size, since snapshots and the shelf hold the work uncompressed.

## Measured

Row A's mix at 90,000 a second for 6 s, taking turns. **The machine was so busy with builds that every run was late,** so waits mean nothing here, and processor time little.

| | without | with |
| --- | --: | --: |
| a data directory, MiB | 236 to 264, in two runs | 180 to 188 |
| the log, consensus and peers, µs an operation over five replicas | 12.7; 12.5 | 11.8; 14.1 |

So it saves a quarter of the bytes, and no processor time that could be shown. By the first table it adds about 0.3 ms to a round at 225,000 a second, and 0.03 at 45,000.
Of two pairs at 200,000 a second, one run in each collapsed: first the one with compression, and then the one without. Those were the two that the lab marked as short of cores for their clients, so they settle nothing.
In the two that kept up, which ran 25 minutes apart, a replica wrote 323 to 329 bytes for an operation with it, and 416 to 423 without. The log, consensus and peers took 9.4 µs with it, and 8.0 without, so it may cost about 1 µs of the replicas' 50.
It is kept for the leader's link, which one machine cannot show. A quiet machine, and separate ones, have yet to confirm it.

## What it broke

The lab proves that a killed leader held uncommitted work by searching its files for keys' spelling. It found 1,620 of 2,865 once entries were compressed, and a test failed. The search now expands whatever has a compressed entry's shape, and the test's limits are unchanged.
