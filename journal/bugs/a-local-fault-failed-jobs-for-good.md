# A token file that was briefly empty failed sound jobs for good

**Found by** a model testing the clients.

**What happened.** A `gavel worker`'s token file was empty for 2 s, and 100 of 100 jobs failed on the first of ten attempts. In Go, one failure to read the file broke `Finish` for the life of the process.

**Cause.** `gavel txn submit --completes` printed `gavel: give up` for any `invalid`, and local faults have that code too.
Go made its client at the first `Finish`, from the files, and kept the result even if that was an error.

**Fix.** The command gives up only for a fault of the request: not for its credentials, its endpoints, an unreadable `@FILE`, or a refusal of the whole connection. The last holds for Rust handlers too.
That alone would still cost an attempt, and so fail a job that has one. So with `--completes` the command also waits for usable credentials, and for the cluster, until its `--timeout`.
It used to give up on the cluster after 1.5 s, which was a lead in the same report. Go's client shares the worker's credentials, with their last good contents, as Python's and Rust's already did.

We did not pass the token itself to programs, since their environment is easier to leak than a file.

**Cost.** With `--completes`, a mistyped `--token-file` or an absent cluster is an error only after 40 s. The command says at once that it is waiting for credentials.

**Tests.** `a_fault_of_the_workers_machine_does_not_fail_a_job_for_good` and both `completing_a_job_outlasts_*`, in `crates/cli/tests/e2e/scripting.rs`; `test_a_job_is_finished_with_the_last_good_credentials`, in the conformance suite.
