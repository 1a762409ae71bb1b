# W13: `null` was not a result over HTTP, and an unused backoff was not compared

## How it showed

A transaction that completed a job with the result `null` got `key_reused` when it was repeated over HTTP. An at-most-once job that was repeated with another `backoff_ms` was taken for a duplicate.

## Cause

serde reads `null` into an `Option` as absence. An at-most-once job keeps no backoff, so its fingerprint had none.

## Fix

The field is read as a raw value whenever it is there. A backoff other than the default is added to an at-most-once job's fingerprint. Refusing it would have been simpler, but would break callers that set one backoff for all their jobs.

## Test

`a_result_of_null_is_the_same_over_http_and_differs_from_none` and `a_backoff_must_match_even_if_the_job_will_never_use_it` in `crates/cli/tests/e2e/keys.rs`. Both fail on the earlier binary, and both original cases now hold.

## Cost

An HTTP caller that wrote `null` to mean no result now stores the four bytes `null`.

## Attack

Both original cases hold. Nothing else was tried.
