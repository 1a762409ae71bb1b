# Gateways

**Gateways hold the connections, and replicas only the log.** On separate machines, a leader's failure now costs a p99 of about 140 ms where it cost 500 to 1,264, and a slow replica costs nothing where it cost 47 s.
**On one machine they halve the cost of a failover, but make the steady peak two to three times slower,** since they take processor time that the load needs.

This supersedes the pace, the waiting room, balancing and [ignored dials](ignoring-dials.md). [The first attempt](gateways-first-attempt.md) and [congestion control](congestion-control.md) have entries of their own.

## The problem

Every replica holds a share of the 22,600 connections. A replica that is slow but alive keeps its share, and every transaction has a part on one of its shards.
With one fault at a time, p99 grew by these factors (d3a4659):

| what is slow | processor | disk | link | 15% loss to followers |
| --- | --- | --- | --- | --- |
| a follower | 33 | 14 | 16 | |
| the leader | 13 | 2.0 | 54 | 276 |

Pacing, patience, the waiting room, balancing and ignored dials all treat symptoms of that one cause.

## What was built

- `gavel gateway` holds the connections and stores nothing. It has a link to every replica, and relays to one, its *home*. It changes home when that fails or is slow, and closes no connection to do so.
- Each replica embeds one, which uses only that replica, and sends its streams away when the others find that replica slow.
- A window for each link, frames that batch while others are in flight, an admission queue that sheds by its delay (CoDel), a retry budget, and congestion control.
- A failure timeout of 80 ms that grows while heartbeats are late, and a hand-over from a slow leader. Heartbeats share a connection with appends, since one of their own would measure a path that the work does not take.

It is not as small as we meant it to be. The two `tuning.rs` files have 32 constants, against an aim of 25, and a few more stand beside the code that uses them. The SDKs' connection code is [over its 700 lines](thin-sdks.md) in Rust and Go.

## On separate machines

Five replicas with 8 cores, ten gateways with 4, and Tallowbrook's peak from a hundred machines with 1, with shards that sync. Every history was checked. Times are in ms, and each figure is one run.
The hosts withheld up to 10% of a replica's time, 21% of a gateway's, and 33% of a load machine's. Packets cross tunnels that use the machines' own cores.
The runs span three commits, up to 55ac631, so they lack the last fixes. d3a4659's figures are earlier ones, from other machines of the same kind.

| | aim | with gateways | d3a4659 |
| --- | --- | --- | --- |
| the worst p99 in the 5 s after a leader fails | 400 | 140, 141, 309 | 502 to 1,264 |
| the same, with a follower held to half its time | 400 | 135, 147, 370 | 47,395 |
| p99 at 1% of the load | | 26, 24, 29 | |
| p99 at the peak | twice that | **missed:** 59, 86, 77 | 133 to 240 |
| with two replicas down | twice that | **missed:** 67, 81, 88 | 2,600 |
| a gateway killed | 400 | 154, 160, 188 | |
| a gateway paused | 400 | 377, 331, 365 | |
| the worst step of a rolling restart of everything | 400 | **609, 570,** 316; no error reached a caller | |
| failover with 40 cores: five gateways on the replicas' machines | | **4,520** | 502 to 1,264 |

**Do not put busy gateways on the replicas' machines.** Their packets then compete with the log's again, and there are more of them than before.

**Which home?** With the leader as every gateway's home, the five failovers cost 88, 210, 272, 355 and 223, and p50 was 34. With a follower they cost 80, 134, 119, 134 and 140, and p50 was 32. The hops saved did not show, so a follower is the default.

**A rolling restart first cost 2,545.** A restarted gateway is empty, and streams chose at random, so by calculation the last one to stop held 2.6 times its share.
`GoAway` now names an underused gateway. We did not rebalance streams at other times, since that would fight clients that are pinned to a gateway on purpose.

**A paused gateway first cost 410,** with clients' pings 0.1 ms apart for each stream. They are now 0.075 ms apart.

## On one machine

32 cores, unsynced shards, and runs alternated with d3a4659.

| | aim | with gateways | d3a4659 |
| --- | --- | --- | --- |
| the worst p99 in the 5 s after a leader fails (584d917) | 150 | **missed:** 174, 160, 225 | 330, 321, 298 |
| p99 at the peak (d09f928) | 40 | **missed, and worse:** 131, 201, 199 | 64, 77, 50 |

The load generators ran 22 to 47 ms late at p99, against 4 before, so much of the wait is for a core. On another such machine, where the peak's p99 was 66 to 122, a profile gave these cores:

| | in all | kernel | gRPC and HTTP/2 | Tokio |
| --- | --: | --: | --: | --: |
| gateways | 6.3 | 2.9 | 1.1 | 0.6 |
| shards | 6.0 | 1.9 | 1.0 | 0.8 |
| replicas | 5.6 | 1.6 | 0.3 | 0.1 |
| load generators | 3.3 | 1.1 | 0.7 | 0.6 |
| workers | 2.4 | 0.7 | 0.3 | 0.7 |

No function stands out: it is 310,000 packets a second, nearly each with one item. A quarter of the cores were idle while dozens of threads waited, and giving replicas and gateways cores of their own halved p50 in one short run.

Two more were run once each at 23fbdc2, on the profiled machine. Neither broke a promise, and neither has been traced.

- `tallowbrook-outage` gave every error within 1.6 s, but had **517 reconnects** against an aim of none. Its backlog was slow to clear: work from the outage waited up to 23 s.
- `lossy-leader` had a p99 of 3,888 in its first 5 s, and **9.7 times its earlier p99** after them, against an aim of 1.5. It was 276 times before gateways.

## Not yet measured

- The slow faults on a quiet machine. In one run beside a compiler, p99 from 5 s into each of `tallowbrook-slow`'s five faults was 63, 76, 128, 188 and 84, against 117 before.
- `slow-link`, `retry-storm` and a wiped replica at full size; 30 minutes without an election; a thousand machines.

## Wrong guesses

- **That one machine would tell us whether the design was good.** It shares its cores among everything, and so charges gateways for what separate machines give them free.
- **That pacing only treated a symptom.** It had to come back, as congestion control.
- **That a gateway has one link to a replica.** After a restart its old link lingers, and a replica found the gateway much slower than its own earlier self, and drained it. The simulator's seed 2000000055 showed such a drain.
