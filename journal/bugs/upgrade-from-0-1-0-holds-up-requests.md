# The upgrade from 0.1.0 holds up requests

**Found by** [a model checking the promises](../runs/promise-check-after-the-redesign.md). It is open. It has been measured, and no fix has been built.

**How it shows.** A group of one under 0.1.0 finished 1,015,625 keys, and was started on the release build of e6e396f9. That was one run, on four busy cores, with its files in memory.

| step | seconds |
| --- | --- |
| starting, and reading every key to check the room | 0.8 |
| copying the keys out of 0.1.0's database, and starting | 4.0 |
| the election | 0.3 |
| importing them, at one entry | 1.6 |
| until the first write was saved | 6.7 |

**What a fix needs.** Importing in the background would save only the last step. To bound the rest, look-ups must read 0.1.0's database directly, as of the snapshot.
The archive's bytes must be the same on every replica, and 0.2.0 puts the imported keys first. So every later record and page of the shelf needs a second store until the import ends, which snapshots, backups, lists and catching up must all know of.
