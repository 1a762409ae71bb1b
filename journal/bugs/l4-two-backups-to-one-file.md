# L4: two backups to one file replaced the last good one with a broken one

## How it showed

A second `gavel cluster backup FILE` started while the first was checking its copy. The first printed "a sound backup" and exited with 0, and `FILE` was the second's unfinished copy.

## Cause

Both wrote `FILE.partial`. The second removed the first's and made its own, and the first renamed that into place.

## Fix

A backup holds a lock on `FILE.lock` from before it asks for anything until after the rename. A second one is refused. A name for each run would also have been safe, but every run that is
killed would leave a whole copy behind, and a slow old backup could replace a newer one. A backup that fails now removes `FILE.partial`.

## Test

`backups::a_second_backup_to_the_same_file_is_refused_and_harms_neither_the_first_nor_the_last`, among the end-to-end tests, holds the first halfway with a proxy.

## Cost

An empty `FILE.lock` stays beside the backup. The folder must support `flock`.

## Attack

Read: the lock is held from before the first request until after the rename, and the draft is removed before it is released. The original reproduction holds. Nothing was found.
