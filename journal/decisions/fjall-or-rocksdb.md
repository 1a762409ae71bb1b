# fjall or RocksDB for the finished keys

**The problem.** Alone, RocksDB took random keys about 1.6 times as fast as fjall. We had chosen fjall because it builds with nothing but Rust, without
knowing what that costs a whole cluster. So we built the [key store](keys.md) both ways.

**The other store** is in the commit "Keep the finished keys in RocksDB, to measure it against fjall". It has the same interface, buffers and mark. RocksDB 11.8 runs
with its journal off, and a checkpoint writes the sorted buffer and flushes it. It has 10-bit Bloom filters and indexes in pieces, through a cache of the same
256 MiB, two compactions at a time, no compression, and starts writing back after every MiB. It passed the storage tests, with three about its own files in place of the four
about fjall's. It was configured once, and not tuned against these runs.

## The runs

One 32-core virtual machine ran nothing else, and the five replicas shared its disk. The engines took turns. The load was 90,000 operations a second, and the checker passed all twelve runs.
Both stores were measured just before the recent buffers were repacked, so the memory figures are of the older form.

```sh
gavel-lab run workloads/tallowbrook-tenfold.toml --scale 0.2 --set keys.style=uuid4 --set duration_s=120 --keep-data --out /tmp/random
gavel-lab run workloads/tallowbrook-tenfold.toml --scale 0.2 --set keys.style=uuid7 --set duration_s=20 --keep-data --out /tmp/timed
```

Times are ms until decided. The *last tenth* is given by its seconds' p99s. CPU is the five replicas' sum, memory the peak of the largest, and disk the mean size of `keys/` at the end.

**Random keys**, 11.25 million in each run:

| run | p50 | p99 | last tenth: median / worst | seconds with p99 over 50 | CPU, s | memory, MiB | disk, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fjall 1 | 18.1 | 127 | 78 / 180 | 71 | 1,252 | 1,129 | 1,423 |
| fjall 2 | 22.1 | 1,208 | 95 / 137 | 71 | 1,104 | 1,397 | 1,422 |
| fjall 3 | 12.7 | 61 | 54 / 102 | 45 | 1,199 | 1,038 | 1,419 |
| RocksDB 1 | 24.2 | 56 | 35 / 44 | 20 | 1,171 | 1,160 | 1,228 |
| RocksDB 2 | 20.2 | 12,319 | 352 / 539 | 57 | 1,204 | 2,142 | 1,197 |
| RocksDB 3 | 17.3 | 3,236 | 45 / 104 | 47 | 1,224 | 1,401 | 1,248 |

**Timed keys**, the default, 2.25 million in each run:

| run | p50 | p99 | last tenth: worst | seconds with p99 over 50 | CPU, s | memory, MiB | disk, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fjall 1 | 15.2 | 55 | 70 | 5 | 192 | 833 | 424 |
| fjall 2 | 12.9 | 44 | 79 | 2 | 187 | 819 | 424 |
| fjall 3 | 13.3 | 53 | 80 | 5 | 188 | 787 | 424 |
| RocksDB 1 | 14.2 | 75 | 35 | 1 | 193 | 809 | 245 |
| RocksDB 2 | 10.6 | 24 | 17 | 0 | 202 | 768 | 246 |
| RocksDB 3 | 14.6 | 33 | 30 | 0 | 197 | 819 | 245 |

**A clean release build** of `gavel` and `gavel-lab`, once each:

| | on 32 cores | CPU-minutes | `target/` | `gavel`, unstripped | also needs |
| --- | --- | --- | --- | --- | --- |
| fjall | 71 s | 19 | 1.2 GiB | 83 MB | |
| RocksDB | 203 s | 79 | 5.9 GiB | 499 MB | a C++20 compiler and libclang |

## What they show

- **CPU and the median do not separate them.** We had guessed that the faster engine would save CPU here.
- **RocksDB is smoother while all is well.** It had fewer slow seconds in five pairs of six, and its files were 14% smaller with random keys and 42% with timed ones. fjall's p99 grew as its
  store did: with random keys, from about 33 ms in the first tenth to 54 to 95 in the last.
- **Both stalled with random keys, and RocksDB worse.** One fjall run and two RocksDB runs had waits of seconds, each from between 60 and 72 s in. RocksDB's second had the only election, and
  its generator was 508 ms late at p99, so the whole machine suffered. We did not find the cause. Five replicas compacting on one disk would fit, and so would a slow spell of the
  host's disk. Three runs cannot lay it on either engine.

## The verdict

**fjall stays.** RocksDB has the better tail in a quiet run, but it had the two worst runs, saves no CPU or memory, and makes every clean build cost four times as much, with a C++ toolchain
besides. The SDK's shard store would keep fjall anyway, so we would be looking after two engines.

Look again if the tail with random keys matters more than the build. These runs are short, every table fitted in the page cache, and we tried neither a disk for each replica nor
a rate limit on RocksDB's compactions. fjall's slow seconds may come from its syncing each table in one go, which we have not tested.
