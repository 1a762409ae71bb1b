# Gateways and clients after their fixes

A model ran these for [a review](../reviews/the-fixes-to-gateways-and-clients.md), which lists the bugs. Each was run once, on four shared cores.

## What held

- Three runs of over 3,000 jobs through two gateways, while replicas were killed, paused and cut off: all new, a new gateway before 0.2.0's replicas, and 0.2.0's gateways before new replicas.
  Every saved job succeeded in one attempt, and no refused one existed. With a majority, writes resumed within 1 s. Results were compared only if they were under 64 KiB.
- Seven files of 0.2.0's conformance suite, with 0.2.0's three SDKs, against the new nodes: 238 tests passed and none failed. `test_endings.py` was cut short.
- Workers and shards of both releases, and a gateway, paused for 34 s under a long lease, kept their jobs and served again.
- A job of 1 MB reached a worker behind a gateway's link of 250 kbit/s, and a part of 1 MB reached 0.2.0's shard at 200 kbit/s.
- Workers of both releases replaced each other under one name.
- An adapter and a relay took over from 0.2.0's. The adapter then served a restored cluster, and a later dump of its database.

## Not judged

The programs in 0.2.0's guides were not run. Its conformance suite stood in for them.

## Leads

- A shard with a keepalive timeout of over 60 s pings too seldom for the gateway's new 30 s, and may lose its stream whenever it is idle.
- Rust's `Batch::has_room` stays true for up to 65,536 calls that wait for workers, whatever their size, and their deadlines run meanwhile.
- A home that closes a moment before the others in two elections gets `keeps_closing`, which outranks the gateway's zone.
- An upgraded relay checks again the rows that 0.2.0 checked after a restore. If its token has been narrowed since, they may go into doubt.
- Of 80 jobs of 100 kB over a gateway's link of 4 Mbit/s, 15 failed, against 2 before 0505bbc9. That was one run of each.
