# A shorter failure timeout under load, and keepalives

**The problem.** A silent leader cost 80 ms of waiting, and 4 to 8 for the election. But busy machines had needless elections even at 80.

| option | verdict |
| --- | --- |
| 50 ms always | not built. With heartbeats 20 ms apart, and 22 ms of its own pause that a replica counts, an idle cluster would have 8 ms to spare after its machine stalled |
| heartbeats every 5 ms | not built. It would quadruple an idle cluster's cost, and under load the log already comes that often |
| **four times the longest recent gap, between 50 and 80 ms** | chosen. A peer that has lately been 20 ms late, or is idle, has the timeout that it had before |
| **keepalives from the threads that serve each peer** | chosen as well |

Nothing tells a stopped process from a stalled one. But a busy machine usually holds up one thread, and keepalives come from four others. They also keep such a stall from lengthening the next real failover.
They stop 400 ms after the last heartbeat, so a leader whose consensus has hung is replaced that much later than before.

**The gain.** A paused leader was given up after 50 ms instead of 80, [in each of three runs](../runs/failover-timelines.md). A lossy leader, and one with a policed link, were now replaced by the timeout, in 71 and 119 ms instead of 1.3 and 1.7 s. We had not foreseen that.

**Needless elections.** Two clusters ran side by side for twelve minutes at 400 transactions a second, on four cores of a machine whose load average reached 136. One was 190af065, and one a debug build with these changes.
Neither had an election. In the new one, one follower gave the leader up once. So that run shows no harm, and no gain from keepalives either. Both ran as root, with raised priorities.
The seven full-size runs with these changes, about three and a half minutes of load, had only the elections that their faults called for. **Twelve fault-free minutes at the peak have not been run.**

**The risk.** A hiccup is forgotten within a second or so. A machine that stops the whole process for 50 to 80 ms only now and then, as a container's processor limit can, will have elections that it did not have. Each costs about 10 ms more than the stall. `--failure-timeout 80ms` restores the old timing.
