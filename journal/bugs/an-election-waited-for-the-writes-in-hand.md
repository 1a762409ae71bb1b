# An election waited for the writes in hand

**Found by** a model that was making the simulator stricter.

**How it showed.** With every sync at 0.99 s, stopping the leader paused writes for up to 5.8 s. A crash seemed to be quicker, but only because the test's callers were at the successor, and so got into its first entry. Elsewhere it took 5.8 s too.

**Cause.** A slow disk has one sync under way and entries waiting for the next. Nobody stood until both were done, and the vote, the opening entry and the request then took three or four more.

**Fix.** If no voter's disk is twice as quick, and syncs take over 100 ms, a replica stands at once, so the votes share the second sync. A leader likewise tells its successor to take over once that has *received* every entry. Requests for a pre-vote no longer wait for a write.

**Why it is safe.** A late request to take over could always make a replica stand with unwritten entries, in 0.2.0 too. A candidate counts no vote until its own is durable, writes are durable in order, and votes for one run do not reach the next: `votes_that_were_won_with_unwritten_entries...`.

| 20 simulated runs of each, until a write was saved | the leader is stopped | it crashes |
| --- | --- | --- |
| before | 4.0 to 5.8 s | 4.0 to 4.8 s |
| tried: a new leader keeps the parcels that come before it has applied its opening entry | no change | no change |
| standing at once, while the request for a pre-vote still waited | 3.0 to 4.8 s | 4.0 to 5.8 s |
| the fix | 3.0 to 4.8 s | 3.0 to 3.9 s |

On real processes, with those syncs and 13 writes a second, the longest pause in four runs of each was 2.0 to 3.0 s after a stop and 3.0 to 3.8 s after a kill. With the fix it was 2.3 to 3.0 s, and 2.2 to 2.8 s. So only the simulator has shown the 5 s broken.

**What is left.** The sync under way, the vote and the opening entry cannot overlap, so [very slow disks](p7-an-election-beside-a-slow-disk.md) still pass the 5 s. That marked test has syncs of up to 2.8 s, of which two are too many.

**Tests.** `so_does_stopping_the_leader_while_every_disk_has_such_syncs`, which was marked, and `an_election_while_every_disk_is_slow_does_not_wait_for_the_writes_in_hand`.
