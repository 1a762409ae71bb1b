# The lab sets cores aside

**This is the lab's gain, and not the product's.** Every figure here is of 0.3.0's servers, on a virtual machine with 32 cores and one disk. Compare builds only under the same lab, as `scripts/against-release` does.

## The problem

One build's worst p99 after a failover, in `tallowbrook-failover`, was 2,318 ms in one run and 246 in the next. No gain can be seen through that. An earlier trace found three causes outside the servers:

- With 2,600 processes, eight cores were idle while the servers' threads queued for 6 to 15 cores' worth.
- One core takes all of the disk's interrupts. An applying thread there spent 24% of its time in the kernel, against 1% elsewhere.
- The host withholds cores for seconds on end, and its disk slows fivefold after about 16 GiB of new blocks.

The lab can remove the first two. It can only report the third.

## Options

The first four rows are from that trace, with processes pinned by hand.

| option | result |
| --- | --- |
| all cores shared | worst p99 after a failover: 2,318; 246. With no fault, p50 / p99: 14 / 29; 20 / 83 |
| normal priorities, no `sched_yield`, or one loop for each gateway | little change; the last was worse, at 51 / 430 |
| five sets: replicas 7, gateways 9, clients 5, shards 7, workers 4 | 96; 75. With no fault: 10 / 21; 15 / 43 |
| three cores for the 2,000 workers | 13 jobs ran again, probably because leases lapsed |
| shares taken from what each kind uses in the warm-up | not built. Two builds would get different cores, and a wasteful one would get more |
| a share for shards and one for workers, scaled by the mix | not built. It needs a model of costs, and an error breaks promises, as above |
| **four sets, fixed by the workload's shape, with shards and workers together, and the disk's core left out** | 65; and 140, 123 and 56 [in turn with shared cores](#how-far-figures-repeat) |

## The shares

Cores used and given, in one run each:

| workload | replicas | gateways | clients | shards and workers | result |
| --- | --- | --- | --- | --- | --- |
| `tallowbrook-failover` | 4.8 of 7 | 5.5 of 9 | 4.0 of 5 | 7.6 of 10 | worst p99 after a fault 65, and no refusal |
| `tenfold-failover` | 10.5 of 18 | | 2.9 of 6 | 2.7 of 7 | 48, 134 and 90; then 1,756 and 2,008 while the host was in trouble |
| `many-queues` | 8.3 of 12 | 4.6 of 6 | **6.7 of 7** | 1.5 of 6 | all 115,000 a second were carried. p99 was 1,664 to decided, and 3,413 to saved |

The last was a wrong guess, and was marked `clients_full` for 28 of 45 s. That shape now gives clients 9, and shards and workers 4. **That split, and the one for a crowd without gateways, have not been run.**

Runs under 20,000 a second or on under 30 cores are as before, since tests run several clusters at once. So are the full-size fault tests, whose limits were set on shared cores, and the comparisons with other systems.

## The marks

The lab reads the kernel's counters and not the servers' metrics, so they cost the servers nothing, mean the same for any build, and ignore an injected `slow_disk`.

The first limit for the disk was a mean write of 5 ms, by analogy with a slow sync. But a sync is several writes: syncs of 4 to 10 ms came with means of 1 to 3, and steady seconds had about 0.2.
In `tenfold-failover`, 5 ms marked one second, and 1 ms marks 17. Of the 20 seconds with a p99 over 500, 14 are among those, three more had steal, and the other three came within two seconds after one. The limit was fitted to that run.

Half a core of steal is a cautious limit: up to about two cores did little harm at that load.

## How far figures repeat

Both workloads ran with shared cores and with cores set aside, in turn, three times, on a fresh machine that ran nothing else. Its host had other tenants, and calmed down as the rounds went by.
Every run kept every promise, and none is left out. An earlier attempt measured nothing, because its build was allowed too little time.

```sh
scripts/benchmark tenfold-failover tallowbrook-failover --set cluster.shard_sync=false --shared-cores
scripts/benchmark tenfold-failover tallowbrook-failover --set cluster.shard_sync=false
```

| rounds 1; 2; 3 | shared | set aside |
| --- | --- | --- |
| core-seconds that the host withheld, over both workloads | 1,283; 272; 5 | 1,059; 250; 4 |
| **`tallowbrook-failover`:** the worst p99 after a fault, ms | **36,123; 260; 70** | **140; 123; 56** |
| p50 to decided | 1,801; 43; 19 | 36; 24; 13 |
| p99 to decided | 33,800; 315; 53 | 141; 62; 31 |
| tries refused | 3.7 million; 0; 0 | none |
| seconds marked `steal`; `slow_disk` | 83, 65, 0; 31, 0, 0 | 79, 80, 0; none |
| **`tenfold-failover`:** the worst p99 after a fault | **5,279; 6,396; 291** | **81,611; 754; 671** |
| carried, thousands a second, of 225 | 225; 225; 223 | **167**; 225; 225 |
| p99 to decided | 3,786; 4,919; 1,911 | 78,600; 3,349; 506 |
| tries refused, millions | 1.9; 1.9; 1.0 | 11.4; 1.3; 0.25 |
| seconds marked `steal`; `slow_disk` | 29, 38, 1; 26, 29, 23 | 77, 36, 0; 32, 28, 37 |

- **Over many connections, cores of their own were better in every round.** But the host differed between the two runs of a round, and the median, 123, lies inside the shared runs' range. The only runs with no mark gave 70 and 56.
- **At 225,000 a second they gave no repeatable figure,** and had the worst run of all, a collapse under 77 s of steal. Whether confinement made that worse is unknown.
- **Every run at 225,000 met a slow disk,** for 23 to 37 s, even with no steal. That load writes more new blocks than this kind of disk sustains. Until [the log writes fewer](../runs/where-the-time-goes-in-0-3-0.md#the-plan), its figure says more about the disk than about the failover.
- **The marks proved more useful than the cores:** each run whose figure was over 100 ms has one. Read them before comparing two builds, and report the marked runs too.
