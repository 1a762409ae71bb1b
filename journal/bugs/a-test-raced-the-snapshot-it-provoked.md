# A test's set-up raced the snapshot that it provoked

Found by CI, where `snapshot_for_room_stops_every_replica` failed as `fallocate` exited with 1.

**The cause.** The case measured the free room, and allocated all but 6 MB of it. Allocation is not atomic. A replica that glanced at its disk meanwhile found itself in its reserve,
and rightly saved a snapshot of 8 MB while that still fitted. The file then did not. Even when the allocation won, a snapshot could be under way, which is not the case's question.
A wrong guess: the log's spare segment. It is written two seconds earlier.

**The fix.** `promises/record/ballast.py` doubles the disk, allocates the file, and shrinks the disk again. The replica sees the room go at one stroke, and the disk's size and free room end as they did.
Five cases and the incident `every_disk_is_nearly_full` use it.

| with ten busy loops on the case's core, of 12 disks | failed to fill | filled, with a snapshot under way or saved |
| --- | --: | --: |
| `fallocate` | 6 | 4 |
| `ballast.fill` | 0 | 0 |
