# Being level is counted in entries

Found in c84d6e52 by a model testing the core, by reading, and then shown on the release binary.

**How it shows.** With no fault, under 2,000 evenly spaced jobs a second, which make 1,000 entries a second:

| | seen | control |
| --- | --- | --- |
| `replace` of a dead replica, by one whose syncs take 100 or 250 ms | exit 7 after 15 to 20 s, in 4 runs of 4. The newcomer serves, is `joining`, and the status says "Losing one more would stop writes" | it finishes once the load stops, in 0.4 s at 100 ms |
| the first of `--leader-zones` returns, 80 or 120 ms from the others | no hand-over in 12 to 20 s, with a lag of 0 ms in the status | one is tried 3 s after the load stops |

A newcomer with a quick disk, 80 ms away, got its vote in the one run that was made, at 839 entries a second. It needs only one lull, where the zone needs 3 s of them.

**The promises.** "A change that has been saved finishes by itself", under load too (docs/guarantees.md). The leader goes to the first preferred zone "once it has kept up for 3 s", and the defaults need no change at 80 ms (docs/operating/zones.md).

**The cause.** `is_nearly_level` allows 64 entries between a follower's acknowledgement and the commit (`crates/consensus/src/membership.rs:27` and `169`).
A follower that keeps up trails by the rate of entries times its extra round trip and syncs. `is_ready` gates the vote (`crates/core/src/steward.rs:26`), the preferred zone (`crates/consensus/src/succession.rs:206`) and `cluster lead` (`crates/core/src/replica/group.rs:18`).
Allow for the follower's distance and sync time, in time and not in entries.

**Elsewhere,** by reading: `is_keeping_up` uses the same test, so a removal waits without end if the majority that it leaves needs such a follower.

**The fix.** A follower is compared with the commit of one round trip and two of its syncs ago, or 2 s at most.

Tests: `newcomer_never_votes_under_load`, `distant_preferred_zone_never_leads`.
