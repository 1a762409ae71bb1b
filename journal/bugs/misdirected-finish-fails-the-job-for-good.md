# In Go and Python, a `Finish` that reaches another cluster fails its job for good

Found by a model testing the SDKs.

**How it shows.** A worker's stream stays open while new connections to its address go to another cluster. Each job that it ends with `Finish` becomes `failed` after one attempt of ten, with `invalid: this is cluster ...`.

**Promise.** [Go](../../docs/guides/go.md#how-a-worker-behaves): only a `Finish` that can never work fails the job at once. This is [a fixed bug](a-local-fault-failed-jobs-for-good.md) in another form.

**Cause.** `sdk/go/worker/worker.go:115` and `sdk/python/src/gavel/worker/_crew.py:147` take every `invalid` as permanent, even a refusal of the whole connection. Only Rust's `is_hopeless` leaves those out.

**Control.** Under `gavel worker` with `--completes`, only the attempt fails, and the job succeeds once the address is right.

**Fix.** As in Rust, a refusal of the whole connection is marked as such, and fails only the attempt. `test_a_refused_connection_fails_no_job_for_good` holds every SDK to that.

**Cost.** None.

**Test.** `misdirected_finish_fails_the_job_for_good`.
