# Review of congestion control

Somebody who wrote none of it read the Rust SDK's connection, the gateway and the acceptor at d09f928. Nothing was run, so each schedule is worked out from the code. None was fixed by this review.

## Bugs

**1. Healthy workers lose their jobs when their gateway is cut off from the replicas** (`tell_state`). Each participant now adds 10 ms to the spread of a search, where it added 1 ms. Tallowbrook has 289 on each of nine gateways, which makes 3 s.
The links go silent at 0 s, time out at 1 s, and the notice stops being provisional at 1.75 s. A worker then waits for up to 3 s more, and its last heartbeat was up to 0.8 s before the cut. About 38% outlast the 4 s lease. A shard moves as late as 4.75 s.
After a long outage the limit is 6 s for each attempt, which breaks the 5 s. Participants need a much lower cap than clients.

**2. A provisional notice stops a stream from noticing silence** (`is_silent`, `wants_another_gateway`). The links go silent at 0 s, the notice comes at 1 s, and the gateway freezes at 1.5 s.
The stream may not look elsewhere, and never counts as silent. It pings at 2 s and gives up between 3 and 4 s, when the lease may have gone. Without the notice it would have moved in 250 ms. The SDK should let the flag lapse by itself.

**3. A longer route is taken for congestion, for ever** (`least_delay`, `least_delays`, `least_round_trip`). These minimums never expire, and now outlive their links. Let the round trip to the replicas go from 1 ms to 25 ms and stay there.
Every interval then has a standing delay over 20 ms, so a gateway with 250 streams spaces frames by 750 ms until it is restarted. Take the minimum over a window.

**4. One false `applied_index` does the same** (`poll_link`, `take_status`). A replica reports `u64::MAX` once. The next ping on every link needs that index, is never met, and blocks the front of `unmet` for the life of the link.
Every link's delay then grows without end. That already spoiled the choice of a home, and now also fixes the spacing at its longest.

**5. A congested gateway that is stopped drops answers** (`go_on_stopping`, `wake`). The spacing is 750 ms. Closing sends `Unavailable`, which starts a new wait. The last call is answered 100 ms later, and its answer is held.
`call_bytes` is zero, so the process exits 50 ms after that, and the caller gets `outcome_unknown`. `GoAway` is held too, which uses up the 2 s for moving. A gateway that is stopping should hold nothing.

**6. A ping waits behind the SDK's own spacing** (`Frames::poll_next`). At a spacing of 750 ms, a ping is due 1 s after the last frame and has 1 s for its answer. A call that goes out at 0.99 s holds it until 1.74 s.
A round trip of over 260 ms then closes a healthy stream, puts its calls in doubt, and adds a connection to a full network. The slack does not help, since giving up comes before silence. The checker's crowd sends its pings at once, so it cannot see this.

**7. A stream that was left can answer any call** (`route_late`). It does not compare an id with the last one sent on that stream. A stolen gateway falls silent, is left by a process that has a participant, and is read for 30 s more.
It guesses the next id and sends a refusal, while the call commits through another gateway. An honest gateway never does this.

**Smaller.** The Rust SDK still sends what was queued on a stream that it has left, though protocol.md says not to. When a second stream ends, `fail_calls_through` also fails the calls that are finishing on the first.
`underused` is not limited in length, so a hostile replica can have 2 MiB queued for every stream, as it already could with `gateways`.

## Found sound

- With honest gateways, no call that may take effect is refused or left unanswered. An id is used on one stream only, and every way of leaving a stream answers its calls or puts them in doubt within 1 s.
- Late work on an old stream passes the fence and the check of its number. No late refusal reaches a participant.
- `held`, `never_welcomed`, `with_old_addresses` and `least_delays` are bounded. Every held stream is woken, and a unary call is never held, so it never gets the empty frame that would panic.
- `network_delay_us` is only compared, and only by an embedded gateway. An empty `underused` is safe, and an SDK uses `try_first` only to order addresses that it knows.
- The acceptor's raw descriptor is sound. hyper calls the service while it polls the connection, which owns the socket. It would not be if that line moved into the future that the service returns.

## Since the review

Bugs 1, 3, 4, 5, 6 and 7 were fixed as their descriptions suggest. Only the first has a test of its own. Bug 2 was fixed [later](../bugs/p4-provisional-notice.md), as were [the first two of the smaller points](../bugs/w15-streams-that-were-left.md).
A second reading found that two of those fixes had added bugs, which were mended. It also found two costs that stand: a follower with a steady queue of 100 ms passes for distant after 100 s, and a stopping gateway no longer asks its streams for slack.
