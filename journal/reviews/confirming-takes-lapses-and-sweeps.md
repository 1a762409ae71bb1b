# An attack on confirming takes, reported lapses, the Welcome's invitation and slower sweeps

The code behind each promise was read, and then tried in the state's tests and on real processes. Each find has a test in the state that fails without its fix. Every fix applies from cluster version 7.

## What broke

| find | how it showed | fix |
| --- | --- | --- |
| A job whose timeout is shorter than the way to its worker never ran. The deadline was set at the claim, and an unconfirmed attempt that passed it was given back, uncharged | the guide's shell worker behind HAProxy, with `timeout_ms` 20: 55 attempts in 12 s, and no run. With the fix it ran at its first | an unconfirmed attempt's deadline only marks it. Its lease bounds it, and for a take that is repeated for ever, another minute does |
| A worker that repeated a confirming take kept its job for ever. The bound of ten restarts counted claims, and such a take's claims are not counted | the state's test | only the confirmation starts the timeout |
| An at-most-once job could run twice, if copies of one `request` differed in `confirms`. The plain copy had the only counted claim, the heartbeat added none, and that copy's withdrawal gave the job back | the state's test, in both orders of the copies | a worker's call sets a bit that no withdrawal clears |
| Each unconfirmed job ended every waiting take in the cluster, on every queue, and each went through the log again. Such a lapse used to be a sign of a failed replica | the state's test | it ends no wait. An offer that lapses still does |
| Large jobs outran a sweep of small ones, and were refused while the shelf had room | below | a sweep that has fallen a quarter behind gets a step for each 512 bytes of an entry beyond 256 KiB |

The bit shares a number with the count of claims, since the row is in a released format. A table of its own would have had to follow the attempt through its lapses.

**The sweep.** A step is granted for each 2 KiB that arrives, and frees about 512 bytes if it shelves a small job. The state alone was given a quarter of the default memory, a queue of tiny jobs until a sweep began, and then other jobs until ten entries after it ended. Before the fix:

| each entry | refused at version 6 | at 7 |
| --- | --- | --- |
| 4,000 tiny jobs, 128 of 2 KiB, 16 of 16 KiB, or one of 256 KiB | 0 | 0 |
| one of 1 MiB | 1 | 16 |
| three of 1 MiB | 27 | 45 |

So the slower sweep made an older fault worse. Version 6 keeps it, since its rules cannot change.

## What held

- HAProxy with no options, before two gateways, with the guide's worker killed twice in its take: an at-most-once job passed both dead takes, and ran once.
- One `request` with and without `confirms` through two gateways got one token. A cancellation before the confirmation refused the heartbeat.
- The random walk over attempts now has takes that confirm, among its pauses, limits, keys, transactions and restores. For one run of 12,000 walks it also asserted that an attempt which a stream had reported never stands or stays lapsed, unless it is pinned. No other dropped report was found.
  By reading: a completing transaction that finds its job on the shelf aborts, and its worker then reports. An `overran` is followed by `stopped`. A take's attempt stands again only at a call of its own, and with a lease.
- Workers in Rust, Python, Go and TypeScript, and one of 0.3.0, each ran an at-most-once job at every stage, and none exited: 0.3.0, a new gateway, a new replica, both, the raise, a new stream, a restore onto version 6, a second raise, and a restore by 0.3.0 under the new gateway.
  That was one replica and one gateway, with no load. Below version 7, `confirms` got 400 at every stage.

## Left as it is

- A job that has no timeout stays with a worker that repeats its take within each lease, with or without `confirms`.
- A worker that never confirms is not marked as failing, and delays each job that it takes by the cluster's lease.
- An attempt that is given back uses up its number, so an at-most-once job can show 3 `attempts` after one run.
