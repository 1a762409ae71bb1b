# A refused connection made Finish fail its job for good

A model testing the SDKs suspected this from reading.

**How it showed.** With every gateway refusing new streams as `invalid`, as another cluster does, a job failed on the first of its attempts.

**Cause.** Go and Python took any `invalid` for a fault of the transaction.

**Fix.** As in Rust, a refusal of the whole connection is marked as such, and fails only the attempt.

**Cost.** None.

**Test.** `test_a_refused_connection_fails_no_job_for_good`.
