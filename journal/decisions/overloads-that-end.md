# Overloads that end, and that do not lower the rate

*Partly superseded:* [one control loop](one-control-loop.md) replaced the shedding, and changed the throttle.

## The problem

Five replicas carried 300,000 operations a second for 5 s, and not for 60. One overload in three carried a third less than the others, and row C, with no gateways, carried less than row A.
We guessed at snapshots, the archive and growing tables. [Timelines](../runs/overload-and-heavy-loads.md) showed none of those: each thread's cost was level. Every figure here is from a single run. There were three causes.

## Retries kept the overload going

Any stall of half a second starts shedding. Each success then paid for two retries, so a backlog kept 370,000 calls a second being refused. A refusal cost the machine about 12 µs, two thirds of it in the client, against 70 for an operation.
That held the rate below the load, and the backlog only grew. A longer run is simply likelier to meet its first stall.
That run carried 219,600 of 300,000. Its host also took one or two cores, and it had the windows that swung, below.

Now a retry returns its token if it succeeds, and any success earns a quarter. So at most one retry is refused for four successes, and a backlog still clears faster with each round trip.

| option | |
| --- | --- |
| a tenth of a token for each success, and no more, as in gRPC | not built. A backlog could then drain only at a tenth of the rate of new calls |
| a `retry_after` that grows with the backlog | not built. It would help old SDKs too, but a call fails at once if the pause would outlast its deadline |
| cheaper refusals | not built. Much of their cost is packets |

It was not timed alone. With it and the changes below, `A@300000` shed work in 13 of 14 samples over 42 s, at 4,000 to 88,000 a second, and still carried 299,600. Programs on 0.1.0's SDKs keep the old budget.

## The quickest replica set the pace

A window frees as its own replica applies. Appliers differ by a tenth or so, with the shards that each serves. So the log outran the slowest, whose entries waited 65 to 157 ms while the quickest's waited 15 to 28.
Every transaction with a shard there stayed open, rows left the cache, and in the end the state refused work as `shard_unavailable`.

Replicas now tell each other their appliers' delays, and all narrow their windows by the longest.

| option | `A@450000` | a model, whose slowest applier does 330,000 |
| --- | --- | --- |
| none | 307,300 on one machine, and 277,300 on a second, where admitted work took 280 ms | a delay without bound |
| halving for each 10 ms of delay (a10b311c) | 290,900 on the first. The rate swung, and the busiest applier ran for 81% of the time | 268,000 to 328,000, and delays of up to 98 ms |
| the same, four times as gently | not built | 328,000, and 76 to 226 ms |
| **a proportional-integral controller** | **373,100** on the second. Admitted work took 35 ms, and applying cost 12.0 µs against 16.7 | 327,000, and 20 to 38 ms |

Row C rose to 374,700 with no refusal, and its applier is full. An [earlier try](trimming-the-hot-path.md) had switched between two sizes of window, and probably swung too.

**The price** is that one slow replica can hold the others back, until its gateways leave it. So a replica heeds delays only while its own applier is 60% busy, and a lighter load is never throttled.
A caller that is refused still waits for seconds: with more offered than served, somebody must.

## The disk slows once

In both long runs with the default `--log-mib`, the shared virtual disk slowed after 12 to 17 GiB had been written, for 16 to 24 s, and then recovered. Snapshots slowed as much as the log, and programs that only write files meet the same.
At 260,000 a second, the worst second's p99 was 33 to 52 ms before and after, and 200 to 1,100 meanwhile. **So no run of a minute has met a p99 of 50 ms.**

With `--log-mib 512`, the logs are written over before they reach that size, and 42 s at 300,000 had no slow sync. We kept the default, since the cause seems to be that machine's host, and a shorter log makes replicas copy snapshots sooner.
