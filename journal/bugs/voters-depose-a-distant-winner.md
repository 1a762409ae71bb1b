# Voters depose the distant replica that they have just elected

Found in c84d6e52 by a model testing the core, on the release binary, when another case's control failed.

**How it shows.** Five idle replicas are in zones of 2, 2 and 1. The last is first in `--leader-zones`, and far from the others. There is no fault.

| round trip | seen |
| --: | --- |
| 30 ms, the control | 8 hand-overs of 8 took one epoch |
| 80 ms | 5 of 8 `cluster lead` took from 3 to 21 epochs. The case failed in 6 runs of 6 |
| 120 ms | left alone, the cluster tried 12 times in 40 s, and the zone never led. Each try stopped commits for 301 to 361 ms |

**The promises.** In docs/operating/zones.md: the leader goes to the first preferred zone; the wait "doubles, up to 192 s, while it keeps losing the leadership"; and the defaults need no change at 80 ms, or in the simulator 120.

**The cause.** Having voted, a replica campaigns after `travel` plus 50 to 150 ms (`crates/consensus/src/election.rs:74` and `204`). `travel` is its own distance to a majority (`:122`), which is nothing here.
The winner's first entry takes one round trip to the winner. The first of four timers usually ends sooner, and the four are a majority. Wait for the distance of the candidate that got the vote.

**The wait does not double,** because a failure is counted only if the transfer times out (`election.rs:275`) or a known leader's term ends (`note_end_of_term`). Here the transfer has ended, and nobody learns that the winner led.

**The fix.** A voter waits two more round trips to the candidate that got its vote. The wait between tries is unchanged.

Test: `voters_depose_a_distant_winner`.
