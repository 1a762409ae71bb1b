# H19: a backup ignored `--timeout`

## How it showed

With its replica paused halfway, `gavel cluster backup --timeout 5s` was still waiting after 60 s. It had no exit code, so nobody was alerted.

## Cause

The timeout covered only the start of the answer.

## Fix

A `--timeout` that is given limits the whole command, as it does any other. The default of 40 s would fail every large backup, so without the flag it limits each wait for the replica.
Either way the command exits with 7, and the last backup is untouched.

## Test

`backups::a_backup_that_stops_halfway_ends_at_its_timeout_and_leaves_the_last_one`, among the end-to-end tests. The 40 s of silence has no test in CI; by hand, with the replica paused, it exited with 7 after 40 s.

## Cost

A script that gave a backup a `--timeout` shorter than the backup takes used to succeed, and now fails.

## Attack

The original reproduction holds. The timeout could not end a write to a *destination* that hangs, as on a dead network mount, since the write was on the task that kept the time.
Every use of that disk is now on another thread, from the lock to the rename, and the draft's removal gets one second. `backup_to_a_hung_disk` failed before, and passes.
It hangs writes and syncs, but no open or rename. A thread that the kernel will not let die still keeps any process from ending.
That change was read by somebody else, who found no way for a draft to take the place of a whole backup.
