# A shutdown lost jobs that had never begun

**Found by** a tester. A Go worker on a link of 20 Mbit/s lost 24 of 30 at-most-once jobs that had not reached it. A Rust worker lost one that never got a thread.

**Cause.** After its grace, a worker waited 2 s for announced dispatches to arrive, and then left without a word about them. Rust took a job for begun once its handler had been called, and called every handler at once.

**Fix.** From the end of the grace, each announced dispatch is reported as `not_started`. The grant that announces them can itself be stuck behind large jobs. So a worker that leaves with no grant reports the next numbers, one for each slot, and the cluster ignores those that it has not used. For Rust, see [the decision](../decisions/rust-calls-a-handler-when-a-thread-is-free.md).

**Tests.** `test_handing_back.py`, `test_rust.py`.

**Cost.** A worker whose cluster does not answer leaves 250 ms later.
