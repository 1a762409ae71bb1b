# Performance before gateways

This was `docs/performance.md` until 1ceb87d.

**Every figure and chart on this page was measured on the design before gateways,** in which replicas held every connection, and the failure timeout was 200 ms.
[journal/decisions/gateways.md](../decisions/gateways.md) has the measurements with gateways. Both are older than the [latest fixes](../bugs/changes-before-the-first-release.md),
one of which makes every commit wait for a second sync, so a decision now waits for six where this page says three.

That design carried 30,000 transactions and 15,000 jobs a second over 22,600 connections. When the leader failed, in any of five ways, 99% of the next five seconds' requests were answered in about
**0.3 s on one 32-core machine, and in 0.5 to 0.7 s with the load on a hundred others.** With nothing failing, that took about 75 and 160 ms, which is well short of our goal of 25.

Every figure in a table is from a run whose history was checked, with replicas syncing and on their default settings. Times are in ms. Where there are several runs, all are given.

| | one machine | separate machines |
| --- | --- | --- |
| what | a virtual machine with 32 cores and one disk, for everything | 106 virtual machines: five replicas with 8 cores, a hundred with 1 for the load, and one to check |
| shards sync | no | yes |
| commit | `21fa6ce`; `11416dc` where marked †, `e7990a6` where marked ‡, and `5b71154` where marked § | `0544981`; `5b71154` where marked § |
| floor for a decision | 3.9, which is what a lone client waits | about 20: six round trips of 3, and three syncs |
| caveat | the peak leaves it three quarters busy, so [a busy host overloads it](#on-a-machine-that-is-too-small) | packets cross tunnels that run on the machines' own cores. Speeds vary by up to twice, and the host took 4 to 23% of a replica's time. Clocks agree to 6 ms |

## The goals

Met or missed before gateways. With gateways, see [the journal](../decisions/gateways.md).

| | goal | one machine | separate machines |
| --- | --- | --- | --- |
| A | The worst p99 in the 5 s after the leader fails: 750, aiming for 400 | **Met:** 292, 300, 315; 285 and 665 §. The baseline: 840, 1,090, and one run cut off, so about 3.6 times as long | **Met, but not the aim:** 502, 511, 704. With TLS: 672, **880, 1,256** |
| | Normal again within 2 s | **Missed** in all 15 faults: p99 does not stay under 50, fault or no | **Missed,** likewise |
| | No unforced abort | Met | Met |
| B | The same for a follower killed: 500 | Met: 177, 191, 240 ‡; 268 § | Met: 391, 427, 436 |
| | Paused: 500 | Met: 384, 449, 468 ‡; 372 § | **Missed:** 515, 527, 634 |
| | For a leader stopped by SIGTERM: 100 | 58, 75, **109** ‡; 66 § | **Missed:** 181, 198, 256 |
| C | p99 at the peak, to decided: 25 | **Missed:** 66, 74, 79. The baseline: 169, 255, 363, or 3.4 times as long | **Missed:** 133, 156, 190 |
| | To a job's start: 25 | **Missed:** 40, 44, 48 | **Missed:** 70, 71, 83 |
| | With two replicas down: 50 | 44, 48, 49 in the median second. **108, 150, 217** over the whole run, which includes the kill | **Missed:** 2,005, 2,625, 2,786. They carried 95 to 99% of the load, with no election |
| D | 450,000 operations a second at p99 50 | **Missed:** 75,000 at 31 and 40 †; 112,500 at 73, 440 and 514 (the baseline: 252, 274, 801). At most 160,000 | Only 1,500 held 50: 28, 33, 42. At 4,500: 57, 84, 111. At 15,000: 59, 99, 118 § |
| E | Ten times the transactions of etcd 3.7.5, at a lower p99 | **Missed:** [about five times](#against-etcd) | |
| | A lone client no slower; half its gaps | [Met](#against-etcd) | |
| F | Twice too much load for a minute: refusals, 80% of its best, no election, normal within 5 s | Met, if refused work is dropped: 143,100, 143,700 and 144,600 a second, against 145,000 at best. No election; normal within 4 s ‡ | Three times the peak for 30 s, with every refusal retried: it carried about 80,000 a second, with no election, and cleared the rest in 40 s at half the peak (`0f6101a`) |
| G | 30 minutes with random keys: no election, under 2 GiB and level, a restart within 10 s | Met in one run: 82.6 million keys; 1.4 to 1.5 GiB from the third minute on, and 1.63 at most, serving 1.2 s after a restart †. [A second overloaded](#on-a-machine-that-is-too-small) | |
| | p99 as in C, in every minute | **Missed:** a usual second's rose from 48 to about 135. The worst second's was 1,710 † | |
| H | Two million operations made up within 20 s | Met: 4.8, 5.0 and 5.4 s in `retry-storm`; 4.5, 9.9 and 11.4 s for a wiped replica ‡ | |
| | p99 50 meanwhile | **Missed:** 1,579, 1,621 and 1,712 in the storm; 140, 260 and 291 after the wipe ‡ | |
| | Cutting the power of all five replicas at the peak, for 1.5 s | | Nothing lost. Writes stopped for 2.1, 2.3 and 2.6 s in all, and waits were back under 0.5 s after 15 to 17 s |

Where a cell has one figure, there was one run. The baseline's figures are from other machines of the same kind, and it was run for A, C and D only. Every run on one machine is in the journal, with its command:
[the earlier ones](benchmarks.md), and [those for the release](benchmarks-release.md).

## Failover on separate machines

Measured before gateways.

| `p99_next_5s` | kill | pause | isolate | split | deafen | p50 and p99 of the whole run | most taken from a replica |
| --- | --: | --: | --: | --: | --: | --- | --: |
| run 1 | 251 | 511 | 443 | 505 | 452 | 93, 372 | 4% |
| run 2 | 224 | 502 | 448 | 462 | 445 | 95, 361 | 7% |
| run 3 | 393 | 520 | 704 | 603 | 509 | 123, 494 | 10% |
| with TLS | 318 | 598 | 547 | 672 | 525 | 132, 543 | 11% |
| with TLS | 379 | 657 | 880 | 571 | 683 | 150, 614 | 17% |
| with TLS | 474 | 530 | 869 | 711 | 1,256 | 175, 797 | 23% |

Writes stop for about 35 ms after a kill, and 220 after the others. The figures follow the host's share so closely that we cannot say what TLS adds. With 29% taken, a run at `5b71154` reached 6,771.
**Leave the replicas' network half idle at your peak.** No replica took more than 2 GiB, except in the overload of row F, where one took 3.

The median run, the worst without TLS, and a power cut:

![Answers a second and waits, through five faults](../img/failover.svg)

![The same, in the worst run](../img/failover-worst.svg)

![The same, when all five replicas lose power](../img/power-cut.svg)

## Against etcd

Measured before gateways. Five replicas each, on the same 32 cores, with 256-byte transactions. etcd 3.7.5 is only the log, while Gavel also runs its shards. Each pair is Gavel, then etcd. The last three runs are of `410a485`, on a very busy host.

| run | transactions a second, within a p99 of 250 | the most, however late | a lone client | gap after a pause | after a kill |
| --- | --- | --- | --- | --- | --- |
| † | 5.6 times as many at a lower p99, and 7.5 times at a higher | | 3.88, 3.93 | 209, 1,085 | 18, 1,266 |
| 1 | 68,529 at 70; 14,343 at 181 * | 116,552; 18,007 | 4.27, 9.85 | 210, 1,313 | 14, 1,158 |
| 2 | 97,087 at 42; 20,369 at 232 * | 118,439; 20,821 | 3.51, 3.81 | 210, 1,364 | 34, 1,155 |
| 3 | 23,774 at 95; 4,538 at 100 | 46,456; 9,013 | 4.47, 9.13 | 215, 1,085 | 17, 1,344 |

\* The search ended before it had found both limits, so these two rates should not be compared. The most that each carried differs by 5.2 to 6.5 times.

## What TLS costs on one machine

The peak on one machine at `f06977f`, with certificates and tokens on every connection, run alternately:

| | p50 to decided | p99 | the replicas' CPU seconds |
| --- | --- | --- | --- |
| plain | 29, 30, 41 | 60, 63, 98 | 158, 165, 166 |
| TLS | 36, 40, 50 | 73, 88, 100 | 167, 168, 172 |

Both carried all of it. Through five failovers, the worst `p99_next_5s` with TLS was 293, 296 and 304 at `7c01ae6`, and 507, 522 and 701 at `e13c90e`, on a far busier host.
It has not been run again on one machine since.

Metrics, listings, traces and roles, which are always there, cost nothing that three runs could show: before them, p99 was 53, 63 and 63.

## On a machine that is too small

On one machine, the lab's 2,600 processes share the cores with the replicas, and its load has priority over them. Our last such machine lost about 38% of its time to its host, and **could not carry the peak in good time.**

- Row A gave 5,858, 13,302 and 13,347. Every promise was kept. The peak alone had a p50 of over a second, and [`21fa6ce` did no better there](benchmarks-release.md#part-6-the-last-runs).
- Row G, with compilers running beside it, fell behind from about its eleventh minute, and had not caught up eight minutes after the load ended. Millions of calls were being retried, one replica was refusing
  about 70,000 a second, and four had 4.5 to 5 GiB. There was no election. We stopped it, so its history was not checked.
- Three times the peak, with every refusal retried and a compiler beside it, never recovered within its two minutes of draining: the load starved the replicas and shards of processors. The run failed its check, with work unfinished, timed out and rerun.

In those runs the SDK sent each waiting call again within about 32 s, whatever its budget. [The budget is now strict](../decisions/retry-budget.md), but the runs have not been repeated. Give calls a deadline, as the SDKs do by default.

## What limits each

As found before gateways.

- **A to C on separate machines: packets.** A follower handles 32,000 a second each way, of which two thirds are the four packets of each client's request, and its tunnel is then 70% busy. A commit takes
  20 to 45 ms there, of which the sync is 3. [Gateways](../../docs/operating/gateways.md) have since taken the clients' packets off the replicas.
- **C on one machine: waking 2,600 processes.** A message costs a shard about 150 µs, whose caches are cold each time.
- **D and E: the one thread that applies,** at about 6 µs an operation, mostly in cache misses. [The profile.](../decisions/the-bottleneck.md)
- **G: compaction,** probably. Five replicas together wrote 300 to 550 MB/s to their one disk. The shards' files and the history were in memory, for want of disk space.

![Waits and memory over thirty minutes](../img/thirty-minutes.svg)

## Running them

```sh
cargo build --release
lab() { target/release/gavel-lab run "$@" --out /tmp/out --set cluster.shard_sync=false; }
PEAK=workloads/tallowbrook-peak.toml

lab workloads/tallowbrook-failover.toml                                                              # A
lab $PEAK --set duration_s=62 --set 'fault=[{at_s=3,do="kill",target="follower",for_s=5},{at_s=17,do="pause",target="follower",for_s=5},{at_s=31,do="stop",target="leader",for_s=5},{at_s=45,do="wipe",target="follower",for_s=1}]'  # B, H
lab $PEAK --set duration_s=15 --set warmup_s=5                                                       # C
lab workloads/tallowbrook-tenfold.toml --set transactions.rate=50000 --set jobs.rate=25000           # D
target/release/gavel-lab versus etcd --etcd PATH --out /tmp/versus                                   # E
lab $PEAK --set keys.style=uuid4 --set duration_s=1825 --set drain_s=600 \
  --set 'fault=[{at_s=1802,do="kill",target="follower",for_s=1}]'                                    # G: 55 GB of disk
lab workloads/retry-storm.toml                                                                       # H
```

[The lab's guide](../../docs/internals/lab-comparisons.md#on-several-machines) shows how to spread a workload over machines.
