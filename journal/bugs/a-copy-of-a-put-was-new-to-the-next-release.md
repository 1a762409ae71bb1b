# A copy of a schedule's put was new to the next release

Found by a model checking a record of requests during an upgrade.

## How it showed

After puts A and B, a copy of A reached a replica whose release has another default for `max_attempts`, and undid B.

## Cause

Copies were known by a digest of the change with its defaults filled in.

## Fix

The digest has 0.2.0's defaults wherever the request left something out, whatever the defaults become. Hashing the job's fingerprint instead would have made this release differ from 0.2.0, and so have caused the bug now.
A queue's change has no defaults, and stored structs never gain fields, so its digest is sound. It costs nothing.

## Tests

`test_a_late_copy_of_a_schedules_put_is_known_at_a_release_with_another_default`, in `fixtures/test_next_release.py`.
`a_late_copy_undoes_no_later_change_to_a_queue_or_a_schedule` checks the like calls within one release, which were right.
