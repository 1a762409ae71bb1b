# Late errors under congestion: two more looks

Both bugs are still open. A model that was fixing gateways made these runs.

## [A congested replica ignores new connections](../../docs/known-issues/no-packets-to-spare.md)

Two other rules for a replica that cannot serve were built. Each run is `short-of-packets-and-replicas` with no gateways, on four cores of a busy machine.

| in an outage it | errors over 2 s, in each run | reconnections | runs with a third change of leader |
| --- | --- | --- | --: |
| ignores nearly every dial, as today | 16, 16, 15 | 1,360 to 1,395 | 0 |
| ignores them only while its queue is long | 2, 1, 2 | 1,879 to 2,537 | 1 |
| ignores them only once that has overflowed | 0, 1, 1 | 2,529 to 2,632 | 1 |

No other promise was broken. Neither was kept, since neither keeps the 2 s, and today's rule is there for the 5 s in the outside check's tighter `crowd`, which was not run. Try the last rule there first.

## [Errors are late while a gateway's network overflows](../../docs/known-issues/no-processor-time-to-spare.md)

In the marked scenario, answers were already taking 7 s before the gateway was cut off, and successful ones too. The time goes between the caller and the gateway.

A timer for each call was not built. A transaction waits for its decision by default, and nothing tells an SDK that it has been saved meanwhile. So a timer of 2 s would fail every slow vote.
It needs a reply that says "saved" for each call that waits, which is more packets on a network that has too few.
