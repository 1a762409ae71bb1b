# A retry's UUID was refused in the other letter case

Found by a model testing the HTTP interface.

## How it showed

`retry?new_key=UUID`, repeated in upper case, got `invalid` or `key_reused`. So did a `PUT` whose path and body spelled one UUID differently.

## Cause

Both compared keys as text.

## Fix

They compare them as ids do. A job's history also looks for its retry under the key as it was stored, and not as it was asked for. It costs nothing.

## Test

`a_uuid_in_the_other_case_repeats_a_retry_or_a_put`, in `crates/cli/tests/e2e/bulk/copies.rs`.
