# After a restart, the only good copy of a page was deleted

**Found by** a model that read the fixes to disks and tokens.

**How it showed.** A page was damaged on every replica, and one had a good copy among the files that it had set aside. After a restart with little room, it deleted them.

**Cause.** Damage is noted only in memory. "None is known" was taken for "there is none", before the scrub had come round.

**Fix.** Before it frees any page that was set aside, a run reads its own saved pages once. That goes for a fetch too, which frees them piece by piece.
A list of damaged pages on the disk would be quicker, but would miss damage that nobody has met yet.

**Cost.** One read of the keys, only where files are set aside and the room is short. Their logs are freed first.

**Tests.** `only_good_copy_of_a_page_is_deleted` in `regressions/`, and `nor_is_one_freed_whose_copy_was_damaged_before_a_restart`.
