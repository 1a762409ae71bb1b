# Keys took twice their size on XFS

**Found by** a model testing storage, as a lead.

**How it showed.** 269 MiB of new pages took 535 MiB, and disks of 1 GiB refused work that fitted on ext4.

**Cause.** XFS sets room aside past the end of a file that grows, and does not give it back at once when the file stops growing.

**Fix.** A segment is truncated to its own length once it is full. The same pages then took 270 MiB.

**Test.** `a_full_segment_gives_back_the_room_that_was_set_aside_past_its_end`.
