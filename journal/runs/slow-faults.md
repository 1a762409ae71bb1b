# Faults that leave a machine slow, and what they cost today

Nearly every fault in the lab stopped something or cut it off. A replica that was merely slow was met only by accident, on real machines, where it did far more harm than a dead one.
So the lab now has `slow_cpu`, `slow_disk`, `slow_link` and `lossy_peers`. The existing `lossy` would not do for the last: it drops 5%, and on the clients' links too.

## How each is made

`rig/slow` serves both `run` and the shares of a run on several machines. It belongs to the node and not to its process, so a restart does not end a fault.

| fault | chosen | rejected, without being tried |
| --- | --- | --- |
| `slow_cpu` | SIGSTOP and SIGCONT from a thread. Measured: stopped for 80% of the time | A cgroup's quota needs root, and limits the sum over all threads, which is another fault. |
| `slow_disk` | seccomp hands each `fsync` and `fdatasync` to the lab, which lets it go on 50 ms later. One that is not delayed takes 4 µs longer (5.2 against 1.3, on tmpfs) | `LD_PRELOAD` needs a library on every machine, and misses direct system calls. `dm-delay` and FUSE slow every write, and need root or a mount. |
| `slow_link` | nftables counts its packets each second, and then drops those over half of the last count | A queue needs the root qdisc of a machine's real interface. |

On several machines, outgoing packets are dropped before they leave, and TCP is told so. That is gentler than the silent loss on one machine, so do not compare the two.
That path has been tested only with all the shares on one machine.

## What "before" means

`p99_before` is taken before the run's first fault, and not just before each. In `tallowbrook-slow` the faults are 5 s apart, and waits were never normal again in between. A baseline from
that gap would flatter the ratio just when the server does worst. The last half second is left out, since what was due then may be caught by the fault.

## The baseline: d3a4659's server

The peak, on an otherwise idle 32-core virtual machine, with `cluster.shard_sync=false`. One run of each workload. Times are ms. The aim is a ratio of 1.5, and errors within 2,000.

| workload | fault | `p99_before` | `p99_from_5s` | `p99_ratio` | `slowest_error` |
| --- | --- | --: | --: | --: | --: |
| `tallowbrook-slow` | `slow_cpu`, follower | 144 | 4,747 | 33 | 3,005 |
| | `slow_disk`, follower | 144 | 1,988 | 14 | none failed |
| | `slow_cpu`, leader | 144 | 1,888 | 13 | 3,002 |
| | `slow_disk`, leader | 144 | 281 | 2.0 | none failed |
| | `slow_cpu`, gateway (today, a follower) | 144 | 4,469 | 31 | 3,003 |
| `slow-link` | follower: 33,631 packets a second to 15,022 | 124 | 1,939 | 16 | 2,327 |
| | leader: 3,959 to 1,980 | 124 | 6,726 | 54 | 2,020 |
| `lossy-leader` | 15%, each way | 67 | 18,628 | 276 | 3,002 |

A probe gives up after 3,000 ms, so those figures mean that it heard nothing. The leader never changed. **`lossy-leader` broke `service_resumes`.** No other promise was broken, over 5.4 million keys in `tallowbrook-slow`
and 2.0 million in `lossy-leader`, nor in `slow-link`. The host withheld 7%, 2% and under 1% of the processors in the three runs, which may be why their baselines differ.

`tallowbrook-slow` is as the customer gave it, and has no expectations, so it passes: read its ratios. The other two demand the aim, and fail.
The checker's own 2 s promise applies only without a majority, which a slow replica does not take away. Hence `slowest_error`.

The tests show that each fault has its effect, and that a small cluster keeps its promises under it. They demand no ratio.
