# The simulator's lease checker counted heartbeats from a stream that the worker had left

**Seen** at 0aa0544, in restoring seed 3000000013: "a healthy worker must keep its session", told 1 s and silent for 707 ms.

**First guess, wrong:** two restores had given out one session number, so the checker held another session's lease. The state had 1 s too.

**Cause.** The leader last heard the worker at 3.23 s, through a follower, and ended the lease at 4.24 s. The checker also counted three heartbeats that reached the leader's own handler at 3.54 s.
They came on a stream that the worker had left for a newer claim, after being held up in the network. The handler ignored them, rightly: they were sent before that claim, and only a fresh heartbeat may renew a lease.

**Fix,** in the checker: a heartbeat counts only under the session's latest granted claim. With that, the seed passes at 0aa0544. The product is unchanged.
