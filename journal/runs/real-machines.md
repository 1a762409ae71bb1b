# The full load on separate machines

At commit `6016183`, Gavel carried the whole peak on separate machines with every shard syncing, but at a p99 of 117 ms
against a goal of 25. **The failover workload collapsed, and broke two promises.**

[The collapse has since been fixed.](../decisions/surviving-a-failover.md) Each workload ran once, so there is no median, and each figure is also the worst. The load was on ten machines, not the hundred
that the goal asks for: more could not be had, and these only for six minutes.

## The machines and the commands

Sixteen virtual machines, each with 8 AMD EPYC cores and 32 GiB: five replicas, ten parts, and the merge. Their traffic crosses
tunnels that run on their own cores, so a packet costs more than on a real network, and their speed varies.

```sh
PLAN="workloads/tallowbrook-peak.toml --parts 10 --replicas 192.0.2.1:7401,192.0.2.2:7401,192.0.2.3:7401,192.0.2.4:7401,192.0.2.5:7401"
gavel-lab merge $PLAN --listen 192.0.2.9:7400 --out peak
gavel-lab share $PLAN --merge 192.0.2.9:7400 --out logs --data /mnt/data --replica 0   # 0 to 4
gavel-lab share $PLAN --merge 192.0.2.9:7400 --out logs --data /mnt/data --part 0      # 0 to 9
```

The failover run names `tallowbrook-failover.toml` instead. The light run adds `--scale 0.02 --set warmup_s=2 --set duration_s=10`.

## Every run

Waits are p50 / p99 in ms. No run had an unforced abort, or left a call unanswered.

| run | passed | transactions/s | jobs/s | decided | started | generator late | clock error, ms | most stolen from a replica |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak | yes | 29,965 | 14,979 | 68 / 117 | 33 / 63 | 0.1 / 3.4 | 1.3 | 10% |
| failover | **no** | 21,923 | 13,046 | 13,112 / 62,261 | 27,363 / 80,823 | 0.2 / 10.5 | 2.0 | 5% |
| light | yes | 595 | 301 | 23 / 65 | 10 / 33 | 0.1 / 0.5 | 1.1 | 31% |

**The floor** for a decision is about 8 to 20 ms here. It takes six round trips (client to front, front to shard, and twice both front
to leader and leader to follower) and three syncs. The quickest round trips, by the clock readings, were 1.1 to 2.6 ms. The median sync was
0.3 to 0.5 ms when overwriting, and 0.9 to 1.4 ms when appending.

**Not measured:** a follower's faults, a leader's handover, two replicas down, the power cut, the highest rate that holds 50 ms, and
`connect_to = "leader"`. All but the last two were run only at a twentieth of the load, in [the rehearsal](../decisions/lab-across-machines.md#the-rehearsal).

## What limits the peak

No thread was saturated. Replicas were 44 to 55% busy and parts 43 to 69%. The server used 1.5 to 1.8 cores. These samples, and a
profile, were taken during the peak run, and may have slowed it a little.

| | leader | a follower | a part |
| --- | --- | --- | --- |
| TCP segments a second, in / out | 85,000 / 173,000 | 86,000 / 102,000 | 38,000 / 45,000 |
| retransmissions a second | 1 | 1 | 0 |
| the `core` thread, % of a core | 52 | 46 | |
| the tunnel's process, % of a core | 71 | 62 | 58 |

The leader's profile is flat: the server's hottest function, `State::execute`, has 0.6% of the machine. So the time seems to go in
waiting, at each of twelve hops and three syncs, and less computing would win little. No stage was timed on its own.

## The collapse

![Answers a second and waits, through the five faults](../img/collapse.svg)

| the leader's fault | kill | pause | isolate | split | deafen |
| --- | --- | --- | --- | --- | --- |
| `p99_next_5s`, ms | 36,642 | 83,404 | 75,548 | 65,449 | 51,689 |

The first failover itself went well: a gap of 115 ms, a decided p99 of 389 ms in that second, and 104 ms in the next. Three seconds after the kill, with
four replicas up, no election and nothing in any log, decisions fell from 29,000 a second to 6,700, and then to 359. Throughput partly came back, but
the backlog lasted until after the load ended. The other four faults hit a cluster that was already far behind, so they say little about failover.

- `no_needless_rerun` was broken 24,519 times. The leaders' logs show healthy workers' leases running out.
- `explicit_error_without_majority` was broken once: the error took 2,336 ms.
- There was one election that no fault called for, and each replica grew to over 3 GiB.
- Nothing acknowledged was lost, and no other promise was broken, among 4,276,645 keys.

The kernels' counters, which cover the peak run too, show 1.25 million dials for 22,600 connections, 2.7 million segments retransmitted
by the replicas, and 41,000 overflows of their listen queues. No machine averaged over 60% busy.

The likely cause, which has not been reproduced: a short stall outlasts the clients' patience of 250 ms, so they dial again and resend. That
fills the path that packets take, and each lost packet costs 200 ms or more, which outlasts their patience again. What caused the first stall is unknown.

Next to try: leave a front only on better evidence that it is dead, and back off further between dials. Then run this on one machine with
a cap on packets a second, which loopback lacks.
