# Congestion control

**The problem.** Five gateways that could each carry 4,500 packets a second collapsed under 2,250 operations a second, which five replicas had carried before. They had not recovered a minute after the load ended.
A late answer brings a ping, a late ping a new connection, and a link that loses packets a change of home. Each adds packets, and nothing took any away. This is congestion collapse (RFC 896).

**The decision.** A gateway watches for a standing queue on its links, as CoDel does. While there is one, it doubles the time between frames on each stream, up to 750 ms, and its streams do the same and lengthen their timeouts.
One field carries all of that. Each figure below is from one run or a few, often with several at once on one machine.

| `short-of-packets`, with five gateways | p50 |
| --- | --- |
| nothing | 59 s, and work left unfinished |
| spacing in proportion to the gateway's average delay | 62 to 69 ms; but the variant that loses its majority still collapsed |
| and streams hear of an outage at once, provisionally, so that they hold their calls | both pass, at 81 ms |
| **kept:** spacing that doubles while the least delay stands above 20 ms | both pass, at 190 to 240 ms |

The proportional rule was quicker here. We dropped it because one hiccup of the processors would have set the longest spacing at once, though we did not measure that. The kept rule stayed at zero through five failovers at the peak beside a compiler.

The checker's `crowd` is harsher: 2,100 streams, and 2,000 packets a second from each machine.

| `crowd` | result |
| --- | --- |
| seven gateways, and only the gateway spaces its frames | collapsed: 140,000 calls succeeded |
| seven, and streams space theirs too | passed: 680,000 succeeded |
| six | 69 of 8,647 attempts were lost by healthy workers |
| five, the old design's capacity | **collapses, where the old design passed** |
| embedded gateways only | **collapses:** a gap of 40 s. No work was lost or repeated |

**Also tried.**
- Limiting the rate of new connections, through a short listen queue. It softened the storms, but new HTTP connections then waited over 2 s for their errors. Removed before it was committed.
- Up to 4 s between attempts in an outage. It broke the 5 s in the simulator, and was removed.
- Draining a congested gateway moved 15,800 streams round the others. Now none is drained while more than one is congested, and about 1,300 move.

**Wrong guesses.**
- That the best link shows the gateway's network. A replica on the same machine hides it, and such a cluster collapsed for good. The second best link is used now, and it survived. An embedded gateway uses its replica's delay to the others.
- That a link knows its own distance. One that is made while the network is full takes the queue for distance, so the least delay outlives the link.

**Limits.** At 8 packets for each operation, `short-of-packets-and-replicas` collapsed under the proportional rule until the load ended. About one in 500 of the simulator's congested seeds [missed the 5 s](../runs/simulating-congestion.md), before the last fixes.
