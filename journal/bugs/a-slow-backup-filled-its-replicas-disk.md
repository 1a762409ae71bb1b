# A slow backup filled its replica's disk, and a stop during one panicked

**Found by** a tester of the operator's tools.

**How it showed.** A standby's link fell to 100 kB/s. A minute later its source had filled 500 MiB and exited, while the others used 166. Separately, 7 of 16 stops during a backup ended by SIGABRT.

**Cause.** A backup held its saved mark and all later ones: pages that it had sent, and pages that it would never need. Its thread also waited on a timer of the runtime, which it outlived.

**Fix.** A backup holds only the range of pages that it has yet to send, so what it costs can only shrink. It is broken off if it keeps expired pages while the disk is within 64 MiB of its reserve. One that keeps none goes on, since a full disk is when a person most wants a backup. The timers are now a task's, and the thread only writes to a channel.

**Tests.** `a_range_hold_keeps_only_what_is_yet_to_be_read`, `a_backup_gives_way_while_its_reader_reads_nothing` and `a_backups_thread_outlives_the_runtime_without_a_panic`.

**Cost.** One more hop for each 256 KiB of a backup.

**Elsewhere.** A replica that fetches a snapshot still takes the wide hold on its source.
