# A gateway that loses 30% of its packets can hold clients for over 5 s

A model that checked a record of requests saw it in 3 of 12 rounds.

**Tried.** One gateway of three lost 30% of its packets to and from three replicas for 7 s, in 19 rounds, with six workers behind it. Twelve rounds also had four command-line callers, and HTTP load. No job waited over 0.8 s and no command over 1.2 s: the gateway had sent its streams away within about 2 s each time.
That was after gateways began to avoid a home that stops serving, and had no Go or Python clients, which are the ones that waited. So it does not show that the bug has gone.

**A lead, by reading.** A gateway drains only on two statuses, 0.75 s apart, that both call it an outlier (`reason_to_drain`). If its links stall first, it never does, and goes on answering its clients' pings.

## Later: shown in the simulator, and fixed

The simulator's links can now lose packets at random, with TCP's backoff. One gateway of three, with a shard and some clients, lost 30% for 7 s.

**Cause.** A gateway sent its streams away only once the replicas had called it slow for 0.75 s without a break. Its links keep timing out, and a new link's first status has no verdict, so the count kept starting again.

**Fix.** Once its own homes have stalled for 0.75 s, one later verdict on any link is enough.

| replicas, clients | seeds | the shard left after at most, s | with the fix | a client's longest wait, s | with the fix |
| --- | --: | --: | --: | --: | --: |
| 5, 10 | 38 | 5.2 | 1.5 | 3.5 | 1.7 |
| 3, 1 | 134 | over 7 | 1.8 | 5.2 | 2.1 |

**Test.** `a_gateway_whose_links_lose_packets_is_left_within_three_seconds`. On real processes the bug has not repeated, so the fix has not been shown there.
