# A new leader dropped the heartbeats that came before it had applied its opening entry

**Seen** in seed 710008, on the changes to jobs as they stood on a3ed7ca: "a healthy worker must keep its session", told 1 s, and unheard for 1.8 s of service against the 2 s that are promised.
Later commits redrew the seed, so it passed on main with the bug still there.

**First guess, wrong:** the checker again, as in [an earlier seed](lease-checker-counted-stale-heartbeats.md). The log's mark and the checker's sum of service agreed to the millisecond. They differed only in two heartbeats.

**Cause.** The log had marked the worker as missed. Replica 4 was elected at 2.5 s, and its followers applied its opening entry at once, but it did not itself until 3.66 s.
A leader has a sequencer only from then, and dropped what was relayed before. Parcels are sent again, but heartbeats are not, so those of 3.11 s and 3.21 s were lost, though that leader lived to log two entries.
The mark stayed. Two elections later it was two leases old, and the worker got one heartbeat's time in place of a lease.

Reading showed a second hole. The sequencer ignored a heartbeat until it had first checked the session's lease, and the leader's own handler passes on all that it has gathered just before that check.

| option | |
| --- | --- |
| make the sequencer at the election | its clock starts from the state's time, which is known only once the log has been applied |
| followers repeat heartbeats until they are acknowledged | a new message, for a gap that only the leader can see |
| **the leader keeps them until it has a sequencer, which keeps them until its first check** | chosen. They clear the mark. The lease starts at that check, as before |

**Evidence.** With only this fix, the seed passes on the code where it failed, and that leader's first batch clears the mark.
`a_heartbeat_counts_although_the_new_leaders_disk_has_yet_to_take_its_opening_entry` tells the story with the default lease. Without the fix, the worker loses its session after 6.8 s of service, against 8 s.
