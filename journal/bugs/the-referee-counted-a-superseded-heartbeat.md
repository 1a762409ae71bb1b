# The simulator's referee counted a superseded heartbeat

**Found by** seed 652, once a change to consensus had reshuffled the seeds: "a healthy worker must keep its session".

**Cause.** The test was wrong. The worker had resumed its session through another replica at 4.59 s, and was paused at 4.64 s for longer than its lease of 1 s. A report from before the move reached the leader at 5.01 s.
The referee leaves out heartbeats under an earlier claim, but learned of claims only from replies, and that replica never sent one.

**Fix.** It learns of them from the committed log as well. Its rule and limits are unchanged.
