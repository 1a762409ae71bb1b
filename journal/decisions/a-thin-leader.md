# A thin leader: votes, reads and time all go through the log

**The problem.** In the usual design the leader collects votes in memory, decides, chooses workers and runs timers. All of that is lost at a failover and
must be rebuilt, by code that runs only at the worst moment. The leader also decodes every request, so it is the busiest machine.

**What we chose.** The leader concatenates the fronts' parcels without opening them, and adds the time. Everything else happens when an entry is applied.

| | the plan | what we built |
| --- | --- | --- |
| votes | collected by the leader, which then appends a decision | appended; the last yes *is* the decision |
| after a failover | ask every shard again | fronts resend their unapplied parcels, and shards are not involved |
| choosing a worker | the leader appends an assignment | the state does it, in the entry that saved the job |
| deadlines and delays | the leader's timers append timeouts | the state compares them with the entry's time |
| reads | ReadIndex | an empty command through the log |

A transaction takes two rounds either way. A job starts after one round instead of two. The cost is that votes take room in the log, and every replica does the
work of deciding and assigning.

**Reads.** ReadIndex saves a sync. But the library would count an amnesiac's heartbeat replies towards it, its request ids must never be reused, and it is a
second path through a failover. A barrier reuses the parcel that is leaving anyway, and is linearizable for the same reason that writes are. Under load it is free.
On an idle cluster it costs a commit, and reads stop when writes do.

**Refused or unknown.** A parcel is addressed to one epoch. Once a front has applied the opening of the next, a parcel that it has not seen applied never will be.
So a front that lives through an election knows every request's fate, and `outcome_unknown` is left for a front that loses the majority.

**Time.** Wall clocks in entries were the first idea. Taking the maximum lets one wild clock freeze every delay for a year; not taking it lets jobs start early.
The log has its own clock instead, which each leader advances by its monotonic clock from where the last left off. It can only run late, by the time that the
whole cluster is down.

We were wrong about that once: see seed 197172 in [the simulator's finds](../runs/simulator.md).

**Timers.** The Raft library is never ticked. Its timeouts come from a generator that we cannot seed, and its CheckQuorum would count amnesiacs. Our own are
about a hundred lines, and they run on a clock that stops while the process is paused, so a replica that wakes does not blame everybody else for its silence.
