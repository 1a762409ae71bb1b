# What attempts and contexts cost

The fixes after 0.3.0 changed [who ends an attempt](../decisions/who-ends-an-attempt.md), and gave [each prepare a context](../decisions/prepares-name-their-shards.md). Did they slow the servers, or a failover?
**At 45,000 operations a second, and at 200,000, three runs of each side show no cost.** Nor do they show a quicker failover, or that plain `--release` is slower than `dist`. The host was noisy enough to hide a cost of a tenth at the higher rate.

## Failovers at 45,000 a second

0.3.0's servers (f0df193d) and c8a23d32's ran in turn, the release first, three times each, with no run to warm up. Both ran under c8a23d32's lab, workload and SDK, with cores set aside.
The machine had 32 cores (AMD EPYC) and 128 GiB, and ran nothing else, but its host had other tenants. Both sides were built with the same optimisations.

```sh
# As root, with nftables and iproute2, and the two commits checked out as start/ and candidate/
candidate/scripts/against-release --build start
for round in 1 2 3; do
  for side in start candidate; do
    candidate/scripts/against-release --run $side tallowbrook-failover --set cluster.shard_sync=false
  done
done
```

Every run kept every promise, carried 45,000 a second, had five elections for its five faults, and refused nothing. None is left out. Times are in ms, and [docs/internals/lab.md](../../docs/internals/lab.md) explains the figures.

| in the order run | 0.3.0 | c8a23d32 | 0.3.0 | c8a23d32 | 0.3.0 | c8a23d32 |
| --- | --: | --: | --: | --: | --: | --: |
| round | 1 | 1 | 2 | 2 | 3 | 3 |
| marks | `steal` 75 s | `steal` 37 s | none | none | `slow_disk` 1 s | none |
| core-seconds that the host withheld | 157 | 59 | 1.3 | 1.5 | 2.9 | 2.1 |
| **worst p99 after a fault** | **127** | **79** | **67** | **70** | **95** | **57** |
| after `kill` | 39.8 | 41.5 | 29.0 | 22.5 | 95.1 | 22.6 |
| after `pause` | 73.8 | 54.2 | 37.3 | 38.4 | 41.0 | 39.8 |
| after `isolate` | 111 | 78.7 | 65.0 | 70.3 | 47.1 | 51.1 |
| after `split` | 54.1 | 57.5 | 67.4 | 49.6 | 50.0 | 45.5 |
| after `deafen` | 127 | 69.8 | 46.1 | 41.9 | 46.1 | 57.5 |
| decided: p50 / p99 | 28.9 / 113 | 22.4 / 59.2 | 12.7 / 33.4 | 13.0 / 31.5 | 13.5 / 38.7 | 13.3 / 31.2 |
| its worst second's p99 | 184 | 132 | 113 | 98.2 | 131 | 79.7 |
| applied: p50 / p99 | 43.0 / 127 | 35.5 / 75.5 | 25.1 / 55.3 | 25.4 / 54.8 | 26.0 / 58.9 | 25.6 / 54.7 |
| saved: p50 / p99 | 13.6 / 62.9 | 10.4 / 31.6 | 5.95 / 16.9 | 6.06 / 16.3 | 6.32 / 20.2 | 6.22 / 16.1 |
| its worst second's p99 | 109 | 74.1 | 88.1 | 75.5 | 98.9 | 60.0 |
| started: p50 / p99 | 14.4 / 63.6 | 11.1 / 32.7 | 6.42 / 18.4 | 6.56 / 17.9 | 6.84 / 21.7 | 6.73 / 17.7 |
| the generator's lateness, p99 | 5.17 | 2.39 | 1.55 | 1.60 | 1.61 | 1.59 |
| **cores:** replicas | 4.73 | 4.99 | 5.23 | 5.27 | 5.26 | 5.30 |
| gateways | 7.19 | 7.17 | 5.93 | 5.96 | 6.04 | 5.95 |
| the lab's clients, shards and workers | 11.9 | 12.2 | 11.8 | 11.9 | 11.9 | 11.8 |
| **µs an operation:** clients | 96.1 | 96.7 | 93.9 | 94.1 | 94.5 | 94.2 |
| shards | 121 | 128 | 127 | 127 | 127 | 126 |
| workers | 48.2 | 46.6 | 42.2 | 42.5 | 42.7 | 42.4 |
| the gateways' `loop` threads | 159 | 158 | 130 | 131 | 133 | 131 |
| the replicas' `loop` threads | 37.2 | 39.2 | 47.1 | 47.2 | 47.0 | 47.4 |
| the replicas' `apply` threads | 23.7 | 25.1 | 22.1 | 23.1 | 22.8 | 23.3 |

### What can be concluded

- **No difference in the worst p99 after a fault.** The medians are 95 and 70, but the ranges overlap: 67 to 127, and 57 to 79. The release's two worse runs are both marked, and it met more steal in round 1. The only round with no mark gave 67 and 70.
- **No difference in processor time,** for any kind of process. In the two rounds without steal, replicas and gateways together took 11.16 and 11.30 cores in the release, and 11.23 and 11.25 after it.
- **One wait's ranges do not overlap:** the worst second's p99 to save a job was 88 to 109 in the release, and 60 to 76 after it. That is weak evidence. Three runs against three separate by chance for one figure in ten, the table has over twenty, and the marks fell harder on the release.

No `apply` thread was over 26% busy, so a cost there would hardly show as a wait. Hence the next runs.

## No faults, at 200,000 a second

The same two commits ran on a fresh machine of the same kind, under c8a23d32's `dist` lab, with no run to warm up. A third side had c8a23d32's servers built with plain `--release`, which lacks `dist`'s thin LTO and single codegen unit. 0.3.0's `release` profile is today's `dist`.

```sh
candidate/scripts/against-release --build start
(cd candidate && time cargo build --release --locked --bin gavel)
for round in 1 2 3; do
  for side in start candidate; do
    candidate/scripts/against-release --run $side A@200000 --seconds 20
  done
  candidate/scripts/benchmark A@200000 --seconds 20 --gavel "$PWD/candidate/target/release/gavel"
done
```

**The cold `--release` build took 120 s** on 32 cores. It was timed once, with no `target/release`, but with the crates already downloaded.

All nine runs kept every promise and had no election. None is left out, and eight are marked. The columns are in the order run, and `dist` and `release` are both c8a23d32.

| | 0.3.0 | `dist` | `release` | 0.3.0 | `dist` | `release` | 0.3.0 | `dist` | `release` |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| round | 1 | 1 | 1 | 2 | 2 | 2 | 3 | 3 | 3 |
| seconds marked `steal` | 6 | 3 | 9 | 7 | 1 | 0 | 4 | 10 | 5 |
| seconds marked `slow_disk` | 4 | 0 | 2 | 0 | 0 | 0 | 5 | 1 | 0 |
| carried, thousands a second | 198.0 | 200.0 | 199.8 | 199.7 | 200.0 | 200.0 | 194.9 | 200.0 | 200.1 |
| refusals, thousands | 130.2 | 0 | 0 | 0 | 0 | 0 | 246.3 | 0 | 0 |
| **decided:** p50 | 26.2 | 21.6 | 28.9 | 23.2 | 20.4 | 20.2 | 22.0 | 27.7 | 24.5 |
| p99 | 1,099 | 43.3 | 168 | 118 | 35.2 | 32.4 | 1,828 | 132 | 52.8 |
| its worst second's p99 | 2,474 | 60.6 | 198 | 161 | 50.2 | 37.5 | 3,058 | 168 | 63.1 |
| **applied:** p50 | 30.3 | 24.7 | 32.9 | 26.4 | 23.7 | 23.5 | 25.9 | 31.6 | 27.9 |
| p99 | 1,101 | 48.4 | 171 | 124 | 42.0 | 39.4 | 1,830 | 140 | 58.0 |
| **saved:** p50 | 12.7 | 10.3 | 14.0 | 11.5 | 9.29 | 9.18 | 10.1 | 13.5 | 11.7 |
| p99 | 250 | 21.6 | 89.1 | 64.3 | 18.6 | 17.6 | 312 | 68.4 | 27.4 |
| its worst second's p99 | 1,235 | 32.8 | 111 | 89.9 | 26.4 | 21.0 | 1,456 | 97.0 | 34.6 |
| **started:** p50 | 13.2 | 11.3 | 14.7 | 11.7 | 9.99 | 10.2 | 10.5 | 14.1 | 12.1 |
| p99 | 252 | 23.3 | 89.6 | 65.7 | 19.0 | 18.1 | 327 | 70.3 | 28.3 |
| the generator's lateness, p99 | 2.40 | 1.57 | 2.19 | 2.61 | 1.52 | 1.35 | 2.02 | 3.44 | 2.12 |
| **cores:** replicas | 11.3 | 10.8 | 11.6 | 10.9 | 10.1 | 10.3 | 9.56 | 11.2 | 11.9 |
| the lab's clients, shards and workers | 5.86 | 5.74 | 5.71 | 5.99 | 5.66 | 5.39 | 5.51 | 5.97 | 5.81 |
| **µs an operation:** `loop` | 27.6 | 25.6 | 28.7 | 25.9 | 23.8 | 25.3 | 23.6 | 26.5 | 28.9 |
| `apply` | 15.2 | 14.4 | 15.5 | 14.6 | 13.1 | 12.9 | 12.9 | 15.6 | 15.9 |
| `log` | 3.27 | 3.67 | 3.40 | 3.53 | 3.62 | 3.56 | 3.00 | 3.50 | 3.84 |
| **the busiest thread, %:** `loop` | 55 | 81 | 55 | 76 | 83 | 88 | 80 | 68 | 93 |
| `apply` | 64 | 64 | 67 | 59 | 58 | 58 | 55 | 66 | 70 |

### What can be concluded

- **The fixes show no cost.** The replicas took 9.56 to 11.3 cores in 0.3.0, and 10.1 to 11.2 after it. `apply` took 12.9 to 15.2 µs, and 13.1 to 15.6. Every wait's ranges overlap too.
- **Only the rate carried does not overlap:** 194.9 to 199.7 thousand in 0.3.0, and 200.0 in each `dist` run. That is no evidence of a gain. The two runs that refused work, and waited for seconds, are the two that met a slow disk for longest, and c8a23d32 met none so long.
- **Plain `--release` carries this load too, and no difference from `dist` is shown.** The replicas took 10.3 to 11.9 cores against 10.1 to 11.2, and the p99 to decide was 32.4 to 168 against 35.2 to 132.

## What neither set of runs shows

- **That the fixes are free.** At 45,000, `apply` cost more in each round, by 6%, 5% and 2%, and so did the replicas as a whole, by 5%, 1% and 1%. The ranges overlap. At 200,000 the pattern did not repeat: `apply` cost 5% less, 10% less, and 21% more.
- **That `dist` gains nothing.** With `--release` the replicas took more in each round, by 7%, 2% and 6%, and `loop` by 12%, 6% and 9%. The ranges overlap, and `--release` always ran last.
- **The most that any side carries.** The rate was fixed, and each run measured only 20 s.
- **What any one fix costs.** All the changes between the two commits ran together.
- **What the SDKs' changes cost,** since both sides used the new Rust SDK. The shards did not sync in the failovers, whose workload has no PostgreSQL shard, Python program, HTTP worker or restore.
