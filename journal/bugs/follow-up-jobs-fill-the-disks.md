# Follow-up jobs fill the disks

A model testing the core found this at a65b1ea3, on real processes. `regressions/run follow_up_jobs_fill_the_disks` shows it.

**How it shows.** Three replicas have disks of 256 MiB. One worker finishes each small job by a transaction that enqueues 200 jobs of 4 KB, which nobody takes yet.
The cluster refuses new work after about 60 of those, and goes on taking these. After about 165, the replicas stop with `No space left on device`. Started again, all three stop within seconds. There is no fault.

**The promise.** [A full disk](../../docs/operating/runbooks/full-disk.md): new work is refused so that open work can finish, and a burst does not fill the disks. The known issue of large results is about room that cannot be refused. These jobs can be, as on a full queue.

**Cause.** `look_up` (`crates/core/src/handler/calls.rs:283`) says that a transaction adds no work if it has `completes`, whatever its jobs and parts. Only work that is added is held to the disks' allowance (`crates/server/src/disk/look_ups.rs:148`).
The queue's own limits are `backlog-mib` and half of the file system, and neither knows how much is free. `leaves_queue_no_larger` in `crates/state/src/admission.rs` has the distinction that is missing here.

**Control.** The same transactions without `completes` get `overloaded`, and no replica stops.

**The fix.** Such a transaction is refused, as new work is, once under 64 MiB and two snapshots are free. Refusing it in all of the reserve would have stopped pipelines that were draining.
Jobs go on starting below that, so that those which wait can free their room. The cost is that a job whose transaction is refused for long enough uses up an attempt.
