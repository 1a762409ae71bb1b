# A burst, or a cancellation, ran through the disks' reserve

**Found by** a model testing storage.

**How it showed.** Sixteen callers with jobs of 1 MB stopped all three replicas within 3 s, with no refusal, and they could not start again. Cancelling a full queue stopped two.

**Cause.** Free space was read every 5 s, and nothing counted what came in between. A shelved job passes through the log again to be cancelled, and a quick log went 384 MiB between snapshots whatever room was left.
The reserve had no floor, and took no account of a snapshot's size. A replica that was still recovering counted as one with room, and schedules were not held at all.

**Fix.**
- Space is read four times a second, and each reading grants an *allowance* of log, which every write spends. A byte counts three times, and a reading is taken to be a second old.
- The reserve has room for two snapshots and 128 MiB of log.
- A snapshot is due once the log since the last has taken a sixth of the free room. If it takes as much again while that is being saved, the log waits.
- Ticks wait while the disks are full.

The plan was to size the reserve from `snapshot-every-mib`. Sizing the interval from the room does the same for any setting, and also bounds the log that arrives during a slow save, which no reserve could.

**Cost.** Near the reserve a burst is refused, taken again and refused again as the readings catch up. The log can pause for one snapshot's save.

**What is left.** Open jobs' results are not charged beforehand, so a deep backlog of small jobs with large results could still outgrow the reserve. [That was fixed later](results-filled-the-disks.md).

**Tests.** `burst_fills_the_disks` in `regressions/`, and `a_burst_is_refused_before_any_reading_shows_it`. The finder's script for cancelling stopped only one replica of 0.2.0 when it was run again, and none after the fix.
