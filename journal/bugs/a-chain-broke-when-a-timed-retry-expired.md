# A chain broke when a retry with a timed key expired

Found by a model testing keys.

## How it showed

A job was retried under a UUIDv7, and the retry was cancelled. After the retention, every retry of the job got `key_expired`, and its history no longer showed the first.

## Cause

The link was kept for good, but not the record that says how the retry ended.

## Fix

From version 6 on, no retry's record expires. One that finished earlier still does, and may have succeeded, so its job is still refused. The error now says that, and the history keeps the link.

## Cost

One record for good for each such retry, beside the two that its job already has.

## Test

`a_retry_with_a_timed_key_never_expires_from_version_6_on`, in `crates/state/src/tests/resolutions.rs`.
