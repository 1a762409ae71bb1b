# A job that 0.1.0 had retried by name ran again

Known from a review, and shown by a model testing the upgrade.

## How it showed

`ship-7` failed under 0.1.0, and its retry `ship-7-again` succeeded. After the upgrade, `gavel job retry --all` ran it once more.

## Cause

Format 4 has the link only in the retry, as `retry_of`. Only `KEY.retry` was looked for.

## Fix

When a job that failed under 0.1.0 is first to be retried or dismissed, the replica reads its open jobs and then every record, and keeps the links that have no resolution (`crates/server/src/api/dead_letters/format4.rs`).

Writing the resolutions during the import was suggested. That would change pages which must be the same on every replica, and do nothing for clusters that 0.2.0 has upgraded.
I had also assumed that the retry could always be named, but a record of success has only a hash of its key. Such a job is taken off its list, and retrying it is refused.

## Cost

One pass over the keys for each process that is asked. Past 5 s, those calls get `recovering` until it ends. A retry whose timed key has expired left nothing to find.

## Test

`fixtures/test_old_retries.py`, on directories that 1ceb87d wrote.
