# When every link lost full packets, probes deposed one leader after another

**Found by** a model trying to break [the fix for a deaf leader](a-leader-that-received-no-full-packets.md). It was never released.

**How it showed.** One caller's jobs of 2 kB brought 17 to 20 elections in 10 s, and about 45 small jobs were saved. 0.2.0 kept its leader.

**Cause.** A probe showed that the leader received no full packet, but not that another replica would.

**Fix.** A follower first sends the probe to the replica that complains, and to the leader only if that arrives. In six runs there was no election, and 137 to 160 small jobs were saved.
Backing off after each deposed leader was not built: it would still have had elections that nothing gains by.

**Cost.** One more round trip before a deaf leader is found out.

**Tests.** `every_link_loses_full_packets`, beside `leader_receives_no_full_packets`.
