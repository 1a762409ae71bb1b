# Against the baseline

[Later figures](benchmarks.md) replace these. Commit `4e35c28` against [the baseline](baseline.md), `a1ec60c`. It is much quicker at 2.5 times the peak, but **at the peak its p99 is twice as long**.
`retry-storm` fails at full size, and failover was not compared. No run had a p99 under 50 ms.

## The machine and the commands

One otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18. The replicas and the whole load shared it. Shards did not sync; replicas did.
The two commits took turns, three times each, and each used its own lab and SDK. No run was repeated or left out.

```sh
cargo build --release
run() { name=$1; shift; rm -rf /tmp/out
        target/release/gavel-lab run workloads/tallowbrook-$name.toml --out /tmp/out \
            --set cluster.shard_sync=false --set drain_s=20 "$@"; }
run peak --set duration_s=15 --set warmup_s=5
run tenfold --set duration_s=10 --set transactions.rate=75000 --set jobs.rate=37500      # x0.25
run failover                                                                             # needs nft
# Once each, on 4e35c28 only, before the others:
target/release/gavel-lab run workloads/retry-storm.toml --out /tmp/storm
run tenfold --set duration_s=10 --set transactions.rate=150000 --set jobs.rate=75000     # x0.5
```

## Every run

Waits are p50 / p99 in ms. All twelve passed, with nothing unanswered, no unforced abort and no change of leader.

| run | commit | transactions/s | jobs/s | decided | started | generator late | replicas' `cpu_s` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak 1 | baseline | 29,986 | 14,999 | 118 / 263 | 61 / 156 | 0.8 / 19 | 164 |
| peak 2 | baseline | 29,621 | 14,866 | 249 / 485 | 126 / 302 | 2.0 / 63 | 169 |
| peak 3 | baseline | 30,015 | 15,000 | 157 / 295 | 81 / 183 | 1.2 / 32 | 167 |
| peak 1 | new | 29,698 | 14,854 | 100 / 501 | 52 / 362 | 9.7 / 265 | 165 |
| peak 2 | new | 30,092 | 15,136 | 114 / 598 | 59 / 464 | 12 / 370 | 166 |
| peak 3 | new | 30,030 | 14,974 | 183 / 685 | 95 / 524 | 23 / 397 | 158 |
| x0.25 1 | baseline | 69,535 | 35,868 | 421 / 1,509 | 198 / 820 | 0.2 / 1.6 | 100 |
| x0.25 2 | baseline | 61,410 | 33,740 | 1,688 / 2,764 | 799 / 1,569 | 0.2 / 1.9 | 98 |
| x0.25 3 | baseline | 73,862 | 37,264 | 247 / 517 | 119 / 289 | 0.2 / 1.4 | 100 |
| x0.25 1 | new | 74,925 | 37,549 | 27 / 220 | 15 / 133 | 0.6 / 1.7 | 110 |
| x0.25 2 | new | 75,019 | 37,547 | 31 / 159 | 16 / 97 | 0.6 / 1.8 | 109 |
| x0.25 3 | new | 74,875 | 37,539 | 32 / 198 | 16 / 130 | 0.6 / 1.8 | 112 |

| median | peak: baseline | new | ratio | x0.25: baseline | new | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| transactions/s | 29,986 | 30,030 | 1.00 | 69,535 | 74,925 | 1.08 |
| decided p50 | 157 | 114 | 0.72 | 421 | 31 | 0.07 |
| decided p99 | 295 | 598 | **2.03** | 1,509 | 198 | 0.13 |
| started p50 | 81 | 59 | 0.72 | 198 | 16 | 0.08 |
| started p99 | 183 | 464 | **2.54** | 820 | 130 | 0.16 |

At the peak, every new p99 is worse than every old one, and the ranges of p50 overlap. The generator's own p99 lateness rose from 32 to 370 ms, which points at the
load processes or the SDK, but the cause was not found. At x0.25 the baseline did far worse here than in its first measurement (decided 61 / 226), so
those ratios may flatter. The guest waited for its host's processors for 7, 36 and 19 s in the baseline's turns, and for 12, 18 and 66 s in the new commit's.

## Run once, on the new commit

| run | passed | unanswered | leader changes | transactions/s | jobs/s | decided | started | generator late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tenfold x0.5 | yes | 0 | 0 | 63,504 | 34,424 | 7,628 / 21,554 | 6,183 / 21,177 | 1.1 / 123 |
| `retry-storm` | **no** | 0 | 1 | 22,374 | 12,576 | 535 / 29,158 | 330 / 38,669 | 102 / 6,759 |

Neither had an unforced abort. At x0.5 the baseline had collapsed, to 1,227 transactions a second and 2.7 million unanswered calls. Now every call is answered, but only 42% of
the offered rate of transactions is carried.

`retry-storm` broke `no_needless_rerun` 16,444 times, and no other promise. Its history was not kept. It met one expectation of four:

| expectation | wanted | got |
| --- | --- | --- |
| `laggard.acknowledged_meanwhile` | at least 2,000,000 | **1,873,760** |
| `storm.clients_waiting` | at least 20,000 | 20,000 |
| `failover.longest_gap_once_resumed` | at most 99 | **1,089** |
| `laggard.serving_after` | at most 20,000 | **not seen serving** |

Its `longest_gap` / `p99_next_5s` were 389 / 937 ms when the follower was killed, and 1,089 / 35,300 ms when the leader was paused. No fault was followed by a normal second.

## Failover was not compared

That machine had no `nft`, so all six runs of `tallowbrook-failover` stopped before they began. Each commit was then tried once on another machine, which was swamped
by builds and simulations (load average 90 to 220 on 32 cores). The baseline was cut off after 220 s, with no report. The new commit **failed**: 26,641 transactions/s,
decided 10,732 / 42,952, generator late 1,704 / 24,191, 7 changes of leader and no unforced abort. That says nothing about its speed, but these are its violations:

| `work_finishes` | `every_call_is_answered` | `no_needless_rerun` | `explicit_error_without_majority` | `replicas_agree` | `service_resumes` |
| --- | --- | --- | --- | --- | --- |
| 156,270 | 4,018 | 2,525 | 10 | 4 | 1 |

The five digests of the keys were equal, and those of the state were not. Work was still going on after the drain, so they were probably taken at different points in the log. That was not confirmed.
