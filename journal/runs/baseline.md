# The baseline

Commit `a1ec60c` is the baseline that later versions are measured against. It carries the peak load and keeps its promises,
but p99 is never under 50 ms at full size, and it collapses somewhere between 2.5 and 5 times the peak.

## The machine and the commands

One otherwise idle KVM guest: 32 AMD EPYC cores, 125 GiB, one ext4 disk, Linux 6.18, Rust 1.95. The five replicas and all
the shards, workers and clients shared it. Shards did not sync; replicas did.

```sh
cargo build --release
run() { name=$1; shift; rm -rf /tmp/out
        target/release/gavel-lab run workloads/tallowbrook-$name.toml --out /tmp/out \
            --set cluster.shard_sync=false --set drain_s=20 "$@"; }
run peak --scale 0.1
run failover --scale 0.1
run peak
run failover
run tenfold --set duration_s=10 --set transactions.rate=75000  --set jobs.rate=37500     # x0.25
run tenfold --set duration_s=10 --set transactions.rate=150000 --set jobs.rate=75000     # x0.5
run tenfold --set duration_s=10 --set transactions.rate=300000 --set jobs.rate=150000    # x1
```

The full peak ran three times, and everything else once. No run was left out. [docs/internals/lab.md](../../docs/internals/lab.md) defines the figures.

## Rates and waits

Waits are p50 / p99 in ms. No run had an unforced abort.

| run | passed | unanswered | leader changes | transactions/s | jobs/s | decided | saved | started | generator late |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak, scale 0.1 | yes | 0 | 0 | 2,982 | 1,490 | 7.2 / 15.0 | 3.6 / 8.1 | 3.7 / 8.1 | 0.1 / 0.6 |
| failover, scale 0.1 | yes | 0 | 5 | 2,987 | 1,498 | 6.2 / 106 | 3.1 / 96 | 3.2 / 81 | 0.1 / 0.6 |
| peak, run 1 | yes | 0 | 0 | 29,453 | 14,865 | 150 / 843 | 76 / 555 | 79 / 480 | 0.8 / 36 |
| peak, run 2 | yes | 0 | 0 | 29,959 | 14,998 | 85 / 240 | 43 / 141 | 45 / 143 | 0.6 / 13 |
| peak, run 3 | yes | 0 | 0 | 29,956 | 15,002 | 88 / 238 | 45 / 136 | 47 / 141 | 0.6 / 13 |
| failover | yes | 0 | 5 | 29,958 | 15,006 | 125 / 949 | 63 / 627 | 66 / 538 | 0.7 / 63 |
| tenfold x0.25 | yes | 0 | 0 | 74,248 | 37,420 | 61 / 226 | 30 / 136 | 31 / 122 | 0.2 / 1.1 |
| tenfold x0.5 | **no** | 2,708,052 | 0 | 1,227 | 898 | never | never | never | 0.2 / 488 |
| tenfold x1 | **no** | 6,401,026 | 1 | 1.7 | 3.9 | never | never | never | 0.4 / 584 |

The guest waited longer for its host's processors in peak run 1 (10.7 s, against 1.1 and 4.1 s), which may be why it is slower.

The last two runs collapsed, and had not recovered when the 20 s of drain ended. Their violations:

| run | keys | `every_call_is_answered` | `work_finishes` | `history_is_complete` | `replicas_agree` | `service_resumes` |
| --- | --- | --- | --- | --- | --- | --- |
| tenfold x0.5 | 3,374,265 | 2,708,052 | 1,591,060 | 656,921 | 45,967 | 1 |
| tenfold x1 | 6,749,464 | 6,401,026 | 2,297,274 | 6,690,496 | 83,786 | 1 |

`replicas_agree` also counts each final read that got an error. The histories were not kept, so whether any digest differed is
not known. With so many keys never read back, these two runs prove nothing about safety.

## Losing the leader

Each fault lasts 8 s. Each cell is `longest_gap` / `p99_next_5s` / `normal_after`, in ms. At full size no fault was followed by
a normal second in the 13 s that it was watched, but the same load without faults is not normal either.

| fault | scale 0.1 | full size |
| --- | --- | --- |
| kill | 33 / 13 / 106 | 129 / 311 / over 13,011 |
| pause | 209 / 265 / 1,803 | 196 / 467 / over 13,000 |
| isolate | 226 / 264 / 1,853 | 249 / 864 / over 13,076 |
| split | 259 / 231 / 306 | 291 / 1,780 / over 13,046 |
| deafen | 246 / 221 / 305 | 286 / 688 / over 13,051 |

## Processor time and memory

| run | `cpu_s` of replicas 1 to 5 | peak RSS, MiB | `lab_cpu_s`: shards, workers, clients |
| --- | --- | --- | --- |
| peak, scale 0.1 | 59, 41, 40, 37, 35 | 232-262 | 54, 15, 15 |
| failover, scale 0.1 | 114, 119, 106, 97, 103 | 323-367 | 130, 40, 42 |
| peak, run 1 | 69, 74, 71, 72, 70 | 1,011-1,083 | 179, 137, 116 |
| peak, run 2 | 70, 65, 66, 64, 62 | 942-1,004 | 222, 135, 105 |
| peak, run 3 | 67, 69, 62, 65, 63 | 956-1,011 | 220, 135, 105 |
| failover | 190, 250, 195, 164, 200 | 1,109-1,427 | 517, 398, 338 |
| tenfold x0.25 | 19, 21, 23, 22, 22 | 562-604 | 56, 7, 44 |
| tenfold x0.5 | 15, 14, 13, 15, 12 | 1,787-1,941 | 0.8, 0.3, 47 |
| tenfold x1 | 11, 19, 13, 15, 13 | 1,752-2,312 | 0.9, 0.3, 75 |

Threads were sampled from `/proc/PID/task`, from the 2nd to the 8th second of the measured period. Each cell is a percentage of one
core, summed over the threads of that name, as a range over the five replicas. 0 means under 0.5.

| run | `core` | `tokio-rt-worker` (32) | `keys` | `fjall:worker` | `log` | `snapshots` | `peer-in` | `peer-out` | machine idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak, scale 0.1 | 28-38 | 42-60 | 7-8 | 0 | 20-21 | 0 | 7-34 | 12-35 | 65% |
| peak, run 1 | 53-56 | 130-139 | 9-10 | 6-8 | 9-10 | 14-16 | 4 | 1-9 | 17% |
| peak, run 2 | 49-51 | 133-146 | 7 | 5 | 5-6 | 4-5 | 2-4 | 2-9 | 16% |
| peak, run 3 | 49-51 | 133-147 | 7 | 5-6 | 5-6 | 4-5 | 2-4 | 2-9 | 16% |
| tenfold x0.25 | 86-92 | 64-93 | 14-16 | 8-10 | 6-8 | 7 | 3-6 | 2-13 | 30% |
| tenfold x0.5 | 95-100 | 19-46 | 2 | 0 | 1 | 0-8 | 1 | 0-2 | 66% |
| tenfold x1 | 100 | 21-91 | 1 | 0 | 0-1 | 0 | 0-1 | 0-2 | 51% |

At the peak the machine is nearly full, and the lab's own processes use more of it than the replicas. At 2.5 times the peak, every
replica's single `core` thread is nearly full. Above that it is full, but almost nothing completes and the shards sit idle.
