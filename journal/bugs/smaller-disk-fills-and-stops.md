# A smaller disk fills, and its replica stops

**Found by** the model that made the first fixes to disks. It was [fixed later](../decisions/room-on-full-disks.md).

**Cause.** New work is admitted by the room of the best majority, and every replica stores all of it.

**The attempt.** `in_majority` was made to take the least room of any voter that counts. `smaller_disk_fills_and_stops` then passed.
But when another file left one follower of three with 100 MiB, all 20 writes in 20 s were refused, although every replica ran and two had nearly 1 GiB free. Writes resumed 0.4 s after that follower was killed.
So one machine's fault stopped a healthy majority for good, which is worse than the bug. It was undone.

**Why no rule does both.** Once the work that a majority has room for exceeds one replica's disk, either that work is refused while a majority could save it, or that replica cannot hold it.
Going by the disks' sizes, and not their free room, would spare only the case of another's file.
