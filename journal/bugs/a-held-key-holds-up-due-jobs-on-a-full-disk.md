# A held key holds up other due jobs on a full disk

[Fixed later](../decisions/room-on-full-disks.md). Found by a model attacking the last fix to [the reading of pages on full disks](jobs-that-fell-due-filled-the-disks.md). Release 0.2.0 runs these jobs, since it reads every page that is due, whatever the room.

**How it showed.** 300 jobs waited behind a snoozed holder, with 100 MiB free. Then 100 delayed jobs of that queue fell due, each with a free key of its own. Three ran. Jobs with no key all ran.

**Cause.** `can_page_wait` leaves a page of timers on the shelf while the queue's blocked jobs fill its front, unless a job in memory is behind one on that page. Nothing is behind these.

**Not chosen.** Undoing f4629c03. Before it, the page of any line's first job was read, so these jobs ran, but jobs behind many held keys filled the disk and stopped the replica.

**Not tried.** Reading a page if any job on it could take its key, whoever is behind it. It was found too late for this release.

**Test.** `held_key_holds_up_due_jobs_on_a_full_disk`.
