# Each new segment of the log stopped writes on slow disks

**Found by** a model that checked a record of the core's answers.

**How it showed.** With syncs of 0.8 s on every replica, nothing was saved for 7.2 s at each new segment. A failover that needed one disk with syncs of 0.9 s took up to 10.9 s, with two elections.

**Cause.** The write that filled a segment waited for four syncs in a row: its own, the next preamble's, the directory's and the closing record's. That passed for a hung disk, and every replica got there at the same entry.

**Fix.** The three steps keep their order, but each now runs beside a sync that the log makes anyway (`crates/storage/src/log/rotation.rs`). The files' format is unchanged.
The first write of a new segment is thus acknowledged before the old one says that it has a successor. So the old one's record says meanwhile that the log is in doubt, and the loss of the new file is still noticed.
A disk that syncs twice for each write closes the old segment with the second sync, and is never in doubt.

That left six failovers under a load of 4 MB a second at 4.6 to 6.1 s. The first guess was the leader's send window, which was not tried.
An acknowledgement brings a burst of appends, and the log began its next sync before they had come. So after a sync of 300 ms or more, it now waits 20 ms (a group commit delay). Six failovers then took 3.6 to 4.3 s.
With `--trust-disk`, one still took 6.9 s.

**Not chosen.**
- *Report the write first.* The next one then waits for the same four syncs.
- *Make the next segment in the background.* Its preamble holds the checksum of the last write, and 0.2.0 takes a large newest file with no preamble for damage.
- *End segments at different entries.* That does nothing for a bare majority.

**Cost.** Three or four short-lived threads for each segment. A device that cannot overlap syncs still takes up to three for one write.
A power cut amid a segment's first sync can leave the log [in doubt](../decisions/one-sync.md), as any intent can.

**Other syncs in a row.** A lasting witness and `--trust-disk` each add one to every write, and neither may come sooner.
Saving the generations adds two to one write, when some replica has started with no witness. So does the note that a replica has become indispensable, in a group of one or two.
[That is open](../../docs/known-issues/very-slow-disks.md): with three replicas and syncs of 0.9 s, such a start stopped writes for 4.6 to 5.5 s in four runs. No fix was tried.
The file must be durable before the write that names it, and consensus takes that write's end to mean that both are. Saving it in the background needs a separate report to consensus.

**Tests.** `new_segment_stops_writes_on_slow_disks`, `after_a_slow_sync_the_next_waits_for_more_writes`, `no_write_waits_for_more_syncs_because_a_segment_ends` and `the_syncs_of_a_rotation_may_end_in_any_order`.
