# A leader that awaited room kept leading

**Found by** a model testing the core. 0.2.0 does not have it.

**How it showed.** The leader's disk alone was short of room, and slow over a snapshot. A sound majority saved nothing for 14.8 s.

**Cause.** Such a replica appends nothing until its snapshot is saved. A leader stepped down only if entries were waiting for a commit, and it had none.

**Fix.** After 1 s it hands over to a follower that is fit, and its heartbeats call it unfit meanwhile. It does not step down, since disks of one size fill together, and elections would then only add to the wait.

**Tests.** `leader_that_awaits_room_stops_all_writes`, `a_leader_whose_disk_alone_holds_up_work...` and `a_leader_stays_if_every_disk_would_hold_up_work`.
