# A leader that received no full packets kept leading

**Found by** the outside check of 0.2.0, beside a dark follower, and by a model testing consensus, with no other fault.

**How it showed.** With five replicas and one gateway, nothing was saved in all 20 s of the fault, and callers got no error.

**Cause.** A large parcel stalls its follower's connection to the leader until TCP gives up. The follower closes, the gateway takes the call to the next, and the first comes back looking sound.
So the leader always heard a majority, and went on committing idle entries. The earlier guess, that followers renewed their trust with each connection, was wrong.
The gateway sent the call round without limit, since each answer restarted its clock.

**Fix.** A follower that has lately sent work, and that the leader has not heard for 300 ms, says so in its heartbeat. The others then send the leader 10 kB, at most once a second (`deaf_leader.rs`).
If the leader is at fault, their connections stall together, and it steps down by the old rule. If the follower is, nothing happens. A gateway gives `outcome_unknown` once three homes in a row have.

| option | |
| --- | --- |
| each follower that fails asks for a new leader for some seconds | not built. Three of four must fail in turn, at 1.4 s each, and the gateway may try one twice |
| followers depose a leader that has not heard them for 300 ms | not built. On congested or thin links that would override the leader's adaptive timeouts |
| pad every heartbeat | not built. It costs thin links all the time |
| probe on a complaint | chosen. It adds no reason for an election |

**Result.** The longest time with nothing saved fell from 20 s to 0.4 s, and beside a dark follower from 15 s to 2.2 s, in one run each.

**Cost.** A tagged field in heartbeats, which 0.2.0 skips. If every link loses full packets, large work brought [repeated elections](probes-deposed-one-leader-after-another.md), until that was fixed.

**Tests.** `leader_receives_no_full_packets` in `regressions/`, and `a_write_that_each_home_fails_in_turn_gets_an_error`.
