# A large result over HTTP ran a finished job again

Found by a model trying faults that are known from similar systems.

## How it showed

The guide's shell worker made a result of 70 kB. `complete` got 413, the worker moved on, and the job started again after its lease.

## Cause

A handler that returns has succeeded, whatever its result. But only the SDKs dropped one that is too large, and HTTP refused it.

## Fix

The gateway drops it, with the SDKs' words, for `complete` and for a transaction's `completes`. Mending only the guide would have left every worker that had been written from it.

The leads of the same kind were real, and are closed too:

- A result that is nested too deep is dropped likewise.
- An `error` with half of a surrogate pair, as cutting a JavaScript string can leave, is taken with replacement characters.
- The guide's worker mixed its work's warnings into the result, which was then not JSON. It keeps them apart, and completes with a note if a body is refused all the same.

## Cost

A program that relied on the 413, to send a smaller result instead, must check the size itself. A body over 4 MiB is still refused, since its token has not been read.

## Test

`an_ending_counts_though_its_result_or_its_error_cannot_be_kept_as_it_is` and `the_guides_worker_completes_and_fails_jobs`, in `crates/cli/tests/e2e/http_workers.rs`.
Two checks demanded the 413. The one there now sends 5 MiB, and the one in `promises/` demands success.
