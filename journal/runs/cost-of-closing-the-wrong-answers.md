# What the fixes of 8 January 2027 cost

**Before** is commit `1ceb87d`, and **after** is `df09a22`. At the peak both carried the load, and the replicas' highest memory
rose by 2.5%. Their processor time may have risen by 2%. Three runs each show no clear change in latency.

## How it was measured

The machine was a virtual one with 32 cores (AMD EPYC) and 128 GiB, which ran nothing else; its host had other tenants.
Five replicas, the gateways and all of the load shared it. The replicas synced their logs and the shards did not, as the
workload advises for one machine.

```sh
cargo build --release --locked --bin gavel --bin gavel-lab
for scale in 1 0.1; do
  dir=$(mktemp -d)
  target/release/gavel-lab run workloads/tallowbrook-peak.toml --set duration_s=20 \
    --set cluster.shard_sync=false --scale $scale --out "$dir/out"
  # read the figures from "$dir/out/report.json"
  rm -rf "$dir"
done
```

The commits took turns, before and then after, three times. Each run had the workload's 10 s of warm-up and 20 s measured.
Every history was checked, and no run is left out.

## Every run

Waits are in ms, as p50 / p99. *Late* is the p99 of the generator's lateness. *CPU* is the five replicas' total `cpu_s`,
and *RSS* their highest `peak_rss_mib`.

### The peak

| run | exit | violations | unanswered | leader changes | transactions/s | jobs/s | decided | applied | saved | started | late | CPU, s | RSS, MiB |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| before, 1 | 0 | 0 | 0 | 0 | 29,921 | 14,976 | 87.1 / 202.5 | 97.4 / 210.5 | 44.1 / 135.4 | 42.4 / 119.6 | 29.7 | 127.4 | 878 |
| after, 1 | 0 | 0 | 0 | 0 | 30,090 | 15,006 | 89.7 / 223.6 | 99.4 / 232.8 | 44.9 / 138.6 | 43.7 / 127.2 | 27.8 | 120.5 | 888 |
| before, 2 | 0 | 0 | 0 | 0 | 29,795 | 14,944 | 89.0 / 216.3 | 97.9 / 229.6 | 45.2 / 149.9 | 43.1 / 130.2 | 30.1 | 118.9 | 866 |
| after, 2 | 0 | 0 | 0 | 0 | 29,949 | 14,984 | 86.0 / 218.9 | 95.3 / 224.8 | 43.9 / 138.0 | 41.9 / 119.5 | 31.0 | 121.0 | 905 |
| before, 3 | 0 | 0 | 0 | 0 | 29,957 | 14,989 | 91.7 / 214.0 | 99.8 / 205.5 | 48.1 / 171.4 | 45.0 / 128.7 | 43.7 | 118.5 | 860 |
| after, 3 | 0 | 0 | 0 | 0 | 29,901 | 14,975 | 80.1 / 164.8 | 89.8 / 170.2 | 40.7 / 113.6 | 39.0 / 97.9 | 27.5 | 121.4 | 884 |
| **before, median** | | | | | 29,921 | 14,976 | 89.0 / 214.0 | 97.9 / 210.5 | 45.2 / 149.9 | 43.1 / 128.7 | 30.1 | 118.9 | 866 |
| **after, median** | | | | | 29,949 | 14,984 | 86.0 / 218.9 | 95.3 / 224.8 | 43.9 / 138.0 | 41.9 / 119.5 | 27.8 | 121.0 | 888 |

### A tenth of the peak

| run | exit | violations | unanswered | leader changes | transactions/s | jobs/s | decided | applied | saved | started | late | CPU, s | RSS, MiB |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| before, 1 | 0 | 0 | 0 | 0 | 2,973 | 1,500 | 8.21 / 11.57 | 13.75 / 44.80 | 4.08 / 6.36 | 4.09 / 6.39 | 0.40 | 118.0 | 250 |
| after, 1 | 0 | 0 | 0 | 0 | 2,973 | 1,500 | 8.34 / 11.26 | 13.24 / 44.85 | 4.15 / 6.32 | 4.16 / 6.32 | 0.40 | 118.3 | 240 |
| before, 2 | 0 | 0 | 0 | 0 | 2,973 | 1,500 | 8.72 / 13.27 | 14.52 / 45.15 | 4.31 / 7.52 | 4.33 / 7.33 | 0.53 | 119.0 | 247 |
| after, 2 | 0 | 0 | 0 | 0 | 2,973 | 1,500 | 9.51 / 13.90 | 16.09 / 46.25 | 4.71 / 7.82 | 4.74 / 7.60 | 0.52 | 121.7 | 250 |
| before, 3 | 0 | 0 | 0 | 0 | 2,973 | 1,500 | 9.13 / 13.04 | 15.19 / 45.99 | 4.53 / 7.18 | 4.55 / 7.10 | 0.48 | 115.8 | 246 |
| after, 3 | 0 | 0 | 0 | 0 | 2,973 | 1,500 | 8.49 / 11.72 | 13.64 / 44.97 | 4.22 / 6.48 | 4.23 / 6.47 | 0.42 | 120.6 | 260 |
| **before, median** | | | | | 2,973 | 1,500 | 8.72 / 13.04 | 14.52 / 45.15 | 4.31 / 7.18 | 4.33 / 7.10 | 0.48 | 118.0 | 247 |
| **after, median** | | | | | 2,973 | 1,500 | 8.49 / 11.72 | 13.64 / 44.97 | 4.22 / 6.48 | 4.23 / 6.47 | 0.42 | 120.6 | 250 |

## What can be concluded

- Both commits kept up with the load, and their checkers found no promise broken in any of the twelve runs.
- The two commits' ranges overlap for every wait, at both sizes. At the peak the median p99 of a decision is 2% higher after,
  and just above the range before, but the runs after spread from 165 to 224 ms. Neither a loss nor a gain is shown.
- At the peak, memory was higher in every run after (884 to 905 MiB) than in any before (860 to 878). At a tenth the ranges overlap.
- The replicas' median processor time is about 2% higher at both sizes. The ranges overlap, so this is a hint only.

## What cannot

- **What it costs that a transaction's jobs now wait until it is applied.** That change is meant to move `started`, but this
  workload leaves `transactions.with_job` at 0, so no transaction enqueues a job. `started` here is of jobs submitted on their own.
  Measuring the change needs a run with `with_job` above 0.
- Which change a difference comes from. Each commit is driven and checked by its own lab and SDK, and those changed too.
- The most that either commit can carry, since the rate is fixed. At the peak the generator itself was late by 27 to 44 ms
  at p99, and the waits include its lateness.
- Anything about faults, TLS, shards that sync, separate machines or long runs. The figures in `docs/performance.md` are of
  a workload with failovers, and are not comparable with these.
