# Three narrower rules for crowds

Each of these made everybody pay for what one caller or one gateway did.

## One token's flood

Writes had one line in a gateway's admission queue, so a flood shed everybody alike. It also filled the gateway's 256 MiB before it had stood for the half second that starts shedding, and every newcomer was then refused.

| option | |
| --- | --- |
| a rate for each token | somebody must choose it, and it wastes capacity that is free |
| a line for each token once the queue has stood for 0.25 s, as reads had | others still wait that long at the start of every burst |
| **a queue for each token at all times, by deficit round robin** | a quiet token's call leaves with the next frame. With one token the order is exactly as before |

When memory is full, the token with most waiting loses its oldest call. A token is known by a digest, taken once for each stream.

This shares only the way to the log. A quiet token's call still waits behind the replica's window, and a flood that is admitted can fill a shard's or a queue's backlog for everybody. Sharing those would put tokens in the log.

## A crowd on embedded gateways

The guide allowed about 1,000 connections without gateways, and the defaults let in 40,000. The limit is now 1,024 for the whole cluster, since a limit for each replica would not stop the dead ones' streams from coming to the rest.

- The refusal is final. A passing one would leave the excess dialling for ever, at a dozen packets a time, which is the very harm.
- A stream that moves must never get it. A new field in `Hello` was planned for that, and is not needed: the protocol has always required `cluster` after the first `Welcome`, so 0.1.0's SDKs are told apart too. A program that is given its cluster's name passes unrefused.
- Nobody is refused while a voter is out of touch, so a process that restarts in an outage gets in.

## Leases

One congested gateway made every worker's lease four times as long. A congested gateway's home now lists its workers to the leader, five times a second, beside the heartbeats. Marking each heartbeat instead would miss a worker whose gateway fills just after its last one.

Two cases keep the old rule, since the worker's path is not known: a replica's own network is full, or something has failed since the worker was last heard.
Having gateways time leases themselves was not built: a gateway decides nothing today, and that would give it the power to keep a dead worker's jobs.
