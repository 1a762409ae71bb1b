# The lab's slow link was not always slow

**Found by** CI, on a65b1ea3: `shares_inject_the_slow_faults_and_leave_no_rules_behind` ended with "the cap dropped no packet". Nothing else failed.

**Cause.** The cap was half of what the node sent in the second before. A replica sends far fewer packets when its syncs are slow, since its batches grow. So a disk that other tests slowed could take the traffic under the cap, and the lab rightly refused a fault that had done nothing.
That run kept no figures, so slow syncs are inferred. With them injected, the same error came in three runs of three.

**Fix.** Until the cap has dropped a packet, it is set every 250 ms to half of the traffic since. It is never raised, so the fault is at least as hard as before, and no limit, timing or workload has changed. The same three runs passed.

**Test.** `slow_link_takes_effect_although_slow_disks_thin_the_traffic`.
