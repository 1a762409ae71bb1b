# After `--rerun-jobs`, lost jobs on the shelf are neither listed nor counted

A model testing the operator's tools found this in 0.2.0, on real processes. `regressions/run lost_jobs_on_the_shelf_are_in_no_list` shows it.

## How it shows

A queue has 2,000 waiting jobs, every second one at-most-once, and over half are on the shelf. After a restore with `--rerun-jobs` and `reopen`, 1,000 are listed as waiting, and only 333 to 433 as lost. `reopen` and `doubts` give that lower number too.
The others are in no list, and `gavel queue list` counts them as ready. Reading one by its key gives `lost`. The case lowers `--backlog-mib` to 8.

## The promise

[A restore says what it has lost](../../docs/guarantees.md#a-restore-says-what-it-has-lost), and [a lost job is listed](../../docs/guides/queues.md#dead-letters) until it is retried or dismissed.
[The guide](../../docs/operating/sizing.md#waiting-jobs) allows an incomplete list only until the reopening, and a count that is too high, never too low.

## Cause

`refile_pages` (`crates/state/src/jobs/shelf/restores.rs:49`) leaves ready and blocked pages in their lanes under `--rerun-jobs`, so only workers' demand has them read. `jobs_lost_by_restore` (line 15) counts only the lane of lost pages.
A page's row does not say whether any of its jobs has no attempt to spare.

## Control

With the same jobs all in memory, 1,000 are listed and counted.

## Fix

`gavel cluster restore` now reads every page, and gives each lost job its record before the cluster starts (`crates/state/src/jobs/shelf/losses.rs`). It marks their rows as gone, as a cancellation does, and drops the pages that are left empty.
A restore is outside the log, and what it leaves is a state that version 5 could have reached, so this needs no gate.

The other way was to have the restored cluster read each page through its log. That would have needed version 6, and would have shelved every surviving job a second time.

Tests: the case above, and `jobs_that_cannot_be_rerun_have_their_records_although_no_worker_reaches_their_pages`. Half of the simulator's restores still read no page, since clusters that 0.2.0 restored are in that state.
