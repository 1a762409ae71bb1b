# H24: what the journal admitted

Earlier reviews left these under "found and not fixed", most of them from reading alone. Those below are fixed, and the rest are open.

## Fixed

- **Prepares out of order after a write-off.** They are no longer renumbered: see [W2](w2-commit-on-a-lost-vote.md).
- **Entries that outlasted the failure timeout.** See [its own page](h24-long-entries.md).
- **Buffers of keys that were bounded in number, and not in size.** See [that fix](h24-a-slow-transfer-pinned-buffers.md).
- **A new worker whose only address was cut off found no other.** See [its own page](h24-the-only-address.md).
- **A follower whose link stayed slow came to pass for a distant one.** See [its own page](h24-a-slow-link-passed-for-distance.md).
- **A stopping gateway did not ask its streams for slack.** It now goes on controlling congestion: see [P2](p2-congested-seeds.md).
- **A removed replica that returned at another address ran on, refusing,** since its peers answered at the address that they knew. One that has been removed is now answered at the address in its greeting. Test: `removed_replica_is_never_told`.
- **A newcomer whose connection had closed could be given its vote,** for 200 ms. A replica that is known to be lost now gets no vote, and is not counted on in any change. Test: `a_newcomer_whose_connection_has_closed_gets_no_vote`, which failed before.
- **A newcomer that had just lost power was given its vote,** until the failure timeout. Once the step is otherwise due, the leader now waits until it hears from the newcomer again.
  Test: `a_newcomer_that_has_only_just_lost_power_gets_no_vote`, which was expected to fail. Writes wait for that heartbeat: 20 ms, or the failure timeout if it never comes. At first they [waited for a round trip](a-newcomers-queue-stopped-writes.md).
  It can still die while that heartbeat travels. No protocol can close that window, since the leader receives just the same as if it had died once it had its vote, and the outcome is the same too.
- **A restarted laggard once served nothing for 24 s** ([lab-findings.md](../runs/lab-findings.md)). It had been [explained and fixed](../decisions/catching-up.md#a-laggard-that-never-arrived) 23 minutes after the build that showed it (231d8ca), and the entry was never closed:
  the leader read its log back only as far as its memory, so the laggard stayed 32 MiB behind while the load lasted. The first run's logs are lost, so the match is by workload and symptom.
  Test: `a_replica_that_catches_up_from_the_leaders_disk_overtakes_a_steady_load`, which fails when that fix is undone.
  Reading today's code found one other long wait, which is by design: a laggard that the others can spare waits 10 s for each shortcut whose source has hung, and takes the log for 2 s in between.

## Open, with a test that is expected to fail

| how it shows | cause | a fix would be | test |
| --- | --- | --- | --- |
| A follower whose packets have been 20 ms late since the others first heard it keeps its streams. | It has never been seen quick, and a follower's distance is not held against it. | to be told which replicas are distant | `known_issue_a_shard_waits_for_a_follower_whose_link…` |
| A shard on an embedded gateway waits for that replica while its packets are 4 ms late. | A replica is found slow only 10 ms beyond twice the usual delay. Less was tried: see below. | gateways of their own | `known_issue_a_shard_waits_for_its_own_gateways_replica…` |

### What was tried for the two shards

Each of these was built. In the simulator, a transaction usually took 7 ms at worst, but 92 ms behind the follower that passed for distant, and 23 ms behind the one that was a little slow.
The last column is for a shard that can reach only two followers, both of which are that late. It does not move at all as things are.

| change | cures | that shard's moves in a minute |
| --- | --- | --: |
| a follower's distance is held against it | the first | 46 |
| a margin of 1 ms for followers, not 10 | the second | 50 |
| the same, if every heartbeat for a second is beyond it | the second | 47 |

None was kept. A gateway that is found slow sends every stream away for as long as that lasts. So the first would empty a distant site's gateways for good, and the others those of a zone whose route had grown by a few milliseconds.
Noise was not the trouble: at a twentieth of the peak, on embedded gateways and a busy machine, neither margin moved a stream in four runs. They were not run with a crowd.

What was kept is that [a restart no longer makes a slow link pass for a long one](h24-a-slow-link-passed-for-distance.md).

## Review of the changed test

`removed_replica_is_never_told` allowed 5 s while it was expected to fail, and 30 s once it passed. That was easier, for no reason, so it has 5 s again. It passed 10 runs of 10, in about a second each.
