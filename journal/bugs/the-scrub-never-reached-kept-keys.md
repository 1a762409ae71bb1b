# The scrub never reached the keys that are kept for good

**Found by** a model testing storage.

**How it showed.** A flipped bit was not found in 95 s, while timed keys finished at 14 MB a second, or while the replica was restarted more often than a round took. The first needs a quick machine: on a busy one, 0.2.0 found the bit after 77 s.

**Cause.** The archives were scrubbed one after another, a round chased its archive's moving end, and every start began at the first page.

**Fix.** A round's end is fixed at its first step, the archives take steps in turn, and the place is noted in a file every 4 MiB. A random start would have needed no file, but promises no page a visit.
The snapshot is read each hour too. The log is still read only when it is needed.

**Tests.** `a_round_of_the_scrub_ends_although_pages_come_faster_than_it_reads`, and `runs_that_are_shorter_than_a_round_still_reach_the_last_page`.
