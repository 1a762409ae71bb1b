# The archive: finished keys in blocks that are the same on every replica

`crates/archive` is measured alone here. [Another entry](archive-in-the-replica.md) joins it to the replica.

## The problem

In fjall, an untimed key took 123 bytes and 13 µs at 30 million keys, and a rebuild moved 450,000 keys a second, so a
day's took hours. The aim was 50 bytes and 1 µs a key at 200 million, a cold start in 2 s, and memory that is flat for
timed keys and 2.5 bytes a key for others.

These came from an earlier study, in single runs on a busy machine, and were not repeated:

| untimed keys | keys | µs a key | bytes on disk | equal files on each replica |
| --- | --: | --: | --: | --- |
| fjall, as the replica uses it | 30M | 13.2 | 123 | no |
| fjall, tuned, with 19-byte values | 100M | 6.3 | 41.5 | no |
| RocksDB, likewise | 100M | 3.2 | 46.7 | no |
| a prototype of this design, with `unsafe` and no rewriting of keys | 200M | 0.50 | 46.3 | yes |

## The roofline

An estimate, from 195 ns for a dependent read of memory, about 10 for an independent one, and 1 GB/s for the page cache.

| for each untimed key, at 200 million | floor, µs | measured, µs |
| --- | --: | --: |
| probe: a hash, and a cache line in each of about nine filters and tables | 0.10 | 0.17 |
| 1.2% of new keys pass a filter, and cost a cached read of 2 µs | 0.02 | 0.04 |
| 1% more are repeats: two reads, and half a block to skip | 0.06 | 0.14 |
| append: encoding, a hash, a cache line, and 40 bytes to the kernel | 0.10 | 0.19 |
| background: about four passes over 8 bytes, and the syncs | 0.07 | 0.11 |
| all | 0.35 | 0.66 |

So it is within a factor of two. On disk, 25 bytes of digest and fingerprint are random and cannot shrink.

## Results

`cargo run --release -p gavel-archive --example keys -- DIRECTORY --millions 200 [--timed]`, on a 32-core AMD EPYC
virtual machine with 128 GiB, so the files were in the page cache. Timed and untimed ran side by side. The records are
synthetic, with the fields and the mix of the lab's, and names as text. Times are processor time on all threads.

| keys | runs | µs a key | bytes on disk | peak memory | cold start, s |
| --- | --- | --- | --: | --- | --- |
| **200M untimed** | 3, at once, beside the next row | 0.75 to 0.76 | 48.1 | 2.28 to 2.30 bytes a key | 0.24 to 0.32 |
| **200M timed** | 1 | 0.69 | 48.1 | 129 MiB, flat | 0.07 |

The rest are from before the filters' chunks were resized. The roofline's column is the median run of the first row below.

| keys | runs | µs a key | bytes on disk | peak memory | cold start, s |
| --- | --- | --- | --: | --- | --- |
| 200M untimed | 3 | 0.61, 0.66, 0.75 | 48.1 | 2.92 to 3.00 bytes a key | 0.23 to 0.25 |
| 200M timed | 3 | 0.54, 0.58, 0.75 | 48.1 | 138 to 154 MiB, flat | 0.07 to 0.08 |
| 500M untimed | 1 | 0.76 | 48.1 | 2.75 bytes a key | 0.51 |
| 500M timed, keeping 100M | 1 | 0.64 | 55.5 for each live key | 145 MiB, flat | 0.07 |
| 30M untimed, with filters for a third | 1 | 1.67 | 48.0 | 94 MiB | 0.06 |
| 30M untimed, each result 16 random bytes | 1 | 0.67 | 71.6 | 135 MiB | 0.13 |

At 200 million, 69 bytes were written for each key, and finding an old key took 137 to 258 µs
from a cold cache and 13 to 24 µs from a warm one.

- About 100 MiB of memory is fixed, so smaller archives take more than 2.5 bytes a key.
- With expiry the index costs more for each live key, since a run of 67 million keys goes only when all have expired.
  That overhang is at most about 0.5 GB, whatever the retention.
- Results that no codec can shorten cost their length, so 50 bytes is a figure for the lab's records, not for everybody's.
- The row with a small budget reads cached buckets. From a disk, half of all new keys would each wait for a read.

## What each change gained by itself

25 million untimed keys, two runs each, every change on top of the one before. The machine's speed drifted by up to 40%
between runs, so each part is also given as a share of a part that the change cannot touch.

| change | part | before, µs | after, µs | as a share |
| --- | --- | --- | --- | --- |
| a codec skips records without making them | repeats | 0.219, 0.180 | 0.166, 0.121 | of probing: 1.07 to 0.74 |
| templates are compared without `memcmp` | append | 0.290, 0.200 | 0.264, 0.168 | of probing: 1.26 to 1.17, near the noise |
| a batch's addresses are found before any is loaded | probe | 0.217, 0.149 | 0.089, 0.104 | of appending: 0.85 to 0.56 |
| a full table is sorted by insertion | background | 0.089, 0.099 | 0.066, 0.087 | of appending: 0.54 to 0.44. The longest step fell from 40 ms to 10 |

| what lost | |
| --- | --- |
| index entries of 8 bytes, where 6 are enough within a bucket | 49.8 bytes a key against 47.8, and no quicker. Commit d013238 |
| a table of 262,144 keys (`--table-keys`) | 0.61 and 0.58 µs against 0.46 and 0.52, for 20 MiB less memory |
| filter chunks of exactly 256 KiB | 2.9 to 3.0 bytes of memory a key at 200 million, against 2.3. Commit 9e3ea92 replaced them |

## Choices that were argued, and not measured

- **Buckets in place of fences.** The prototype kept each index page's first hash in memory, which grows with timed keys
  too. A computed bucket needs none, for 3% of spare room.
- **Filters are handed over a chunk at a time.** A merge that held old and new filters would double their memory. That,
  and bytes that must stay fixed on disk, is why the filter is not a library's. Checksums and hashes are `xxhash-rust`'s.
- **No general compressor.** LZ4 saved 3 bytes in the study, but its output may change with its version. Texts are split
  into a template and a number instead, within a block, so no table of names has to survive elsewhere.
- **Newest first.** The prototype searched the oldest run first, which is wrong once a key can be written twice.
- **Checksums are chained,** so pages from the other side of a restore are refused, and equal marks prove equal archives.
- **One state for every missing index.** A start, catching up and a damaged index file all leave a gap, where look-ups
  say "try again" and never "absent".

## What failed

- **Memory missed its aim at first.** The filters take 1.75 bytes a key, and the process grew by about 2.6. To align a
  256 KiB chunk, mimalloc adds 63 bytes, which takes it into the next size class. The first guess was that smaller
  chunks would do; mimalloc's source shows that 32 KiB is padded alike. They are now one line short of a power of two.
- **A start could meet an assertion.** The tests' usual seeds passed, and twenty times as many
  (`GAVEL_ARCHIVE_SEEDS=20`) did not. A run began where expiry had left the archive, in the middle of a long block, and
  the expiry was then lost in a crash. The gap before the run no longer ended where a block does.
- **A failure to delete an abandoned draft was swallowed,** and the file stayed until the next start. Failing each
  operation in turn found it.
- **One test was wrong.** The restore test's two histories gave one digest two different times, which no real key can.
  Its digests now cover the time, and it also checks that each key of the lost history is absent.
- **Of 18 bugs planted on purpose, the tests missed two:** an index entry too far from its bucket's first, and offering
  pages that catching up had skipped. Each now has a test.
