# A shutdown freed the key of a handler that still ran, or charged its job

**Found by** a tester, with handlers that took 8 s to stop. Under Go, the key's next job began 6 s too early. Under Rust, a job with one attempt failed as "the worker was lost".

**Cause.** Each SDK waited 2 s for stopped handlers. Go and Python then reported them as handed back, which the cluster takes for proof that they have stopped. Rust, and `gavel worker` after 3 s, left with no report.

**Fix.** The session lasts as long as any handler. Go, Rust and `gavel worker` wait. Python's `run` still returns after 2 s, since a thread may hang for ever, but its session goes on, and hands the job back when the thread ends or the process does.
A Python process whose handler holds the interpreter's lock can do neither. Its job used to be handed back 3 s after the grace, while it ran. After a signal, the session's process now kills it at that time, and then hands the job back.

**Tests.** `test_a_handler_that_is_slow_to_stop_keeps_its_job_and_its_key`, and the one after it. None has a program that is slow to die under `gavel worker`.

**Cost.** A handler that never stops keeps a Rust worker from returning. If the process is then killed, the job counts as a lost worker's.
