# L7: a `lost` job was deleted before anybody had settled it

## How it showed

A `lost` job under a UUIDv7 left `job list --state lost` after the retention period, and reading or retrying it got `key_expired`.

## Cause

`State::finish` gave an expiry to every key that carries its time.

## Fix

A `lost` job's record has no expiry. Records never change, and a person may settle a job by doing nothing, so there is no later moment at which it would be safe to forget.

## Test

`a_lost_job_is_never_forgotten`, in `crates/core/src/state/tests/keys.rs`, which failed before the fix.

## Cost

Lost jobs stay on disk for good, with their payloads, as those under any other key already did.

## Attack

The original script holds. Read: only a `lost` job escapes expiry, also when a restore loses it. Nothing was found.
