# Testing the first fixes after 0.2.0

A model that wrote none of them ran these on real processes. Each ran once, unless a bug's page says otherwise.

| fix | tried | result |
| --- | --- | --- |
| room on disks, 0e9a7ed9 | bursts with a replica down, a slow follower, 300 callers; failing or cancelling all jobs; disks filled by another file | [replicas stop](../bugs/snapshot-for-room-stops-every-replica.md), and [a late tick runs](../bugs/full-disks-run-a-tick-that-was-to-be-skipped.md). No burst stopped a replica |
| clocks, 0e9a7ed9 | errors from 5 ms to an hour; outages and restarts with two of three; round trips of 6 to 9 ms | [the time flutters](../bugs/close-clock-makes-the-time-flutter.md). The rest held |
| deaf leader, 0e9a7ed9 | eight losses of full packets, on three and five replicas | the fix holds. See the leads |
| promises, 0e9a7ed9 | read. Kills, pauses and cuts under load, with mixed releases and then the upgrade | none of 9,081 saved jobs was lost, and no disk was taken for stale |
| bulk changes, 2bb8a17d | overlapping and copied calls, a hand-back, `dry_run`, copies of puts; also beside a replica of 0.2.0 | held. A copy of a cancellation still takes later jobs if either copy reaches 0.2.0 |
| revocation, 2bb8a17d | a replica that was down, restarted, cut off, paused or slow, at versions 5 and 6 | no schedule was put and no job cancelled. A replica that is behind still saves the token's jobs, as documented |
| 8445b6d7, c8ac97bb, 728005d5 | only read | nothing found |

## Changes to existing tests

- The fuzzer of segments now accepts any `Unusable`, which is looser than it needs: it should match "cannot decode".
- The test of full disks adds 1 MiB to each reading, so it no longer pins the boundary, at which the verdict has changed.
- The referee (74582b7a) keeps its rule, but now takes the product's word for which claim is the latest. That is fair.
- D112 became "held" in `promises/PROMISES.md` with no new outside check. It is still broken at version 5.
- The other changes that were read are mechanical.

## Leads

- If all links lose full packets, one large job brought 18 elections in 10 s. With only the links to the leader of three, small writes there stopped for 9.7 s. 0.2.0 kept serving those.
- A job that is dismissed during a bulk retry is still retried. Overlapping bulk dismissals and retries both count every job, in 0.2.0 too.
- With syncs of 300 ms on nearly full disks, a bulk cancellation ended with `outcome_unknown`. It had no control.
- Not tried: reverted machines, retries from 0.1.0, and an undecodable snapshot from a peer.
