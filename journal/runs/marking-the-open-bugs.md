# Marking the open bugs

Models testing 0.2.0 left scripts for bugs that are still open. One form of each became a marked test: 34 cases in `regressions/`, which ask for 427 core-seconds, and seven Rust tests. Each has its page in [the known issues](../../docs/known-issues).
In their final form, the cases failed as marked in each of four runs, on four cores of a busy machine.

- **A gateway that restarts into a crowd.** Its two seeds stopped failing when the core changed, so a scenario replaces them. The first guess, 3,000 idle clients at 4,000 packets a second as in one seed, finished within 2.7 s in 24 runs: in the seeds the gateway had started 2 s into the 5.
  With 2,000 at 2,000, 3 seeds of 12 took over 5 s from the gateway's start, so the test demands that of 100 seeds. With 3,000 at 2,000, or 4,000 at 4,000, a transaction was still open after 25 s. That was not traced.
- **A power cut after a change of members.** After a plain `remove`, 20 cuts of 20 did no harm. After a `replace`, three runs took one, four and one cuts.
- **`gavel server --check`** passes nine `--peers`, with which the replica then refuses to start.
- **The outside check's decoder** read a cluster's identity, the first `fixed64` in the protocol, as a varint. So whether a stream could be opened depended on the identity that was drawn. It is mended.
- **`full-size/tallowbrook-wide`** is marked from [the earlier run](wide-flood-and-storm.md). Its expectation has been tried only at a small scale.

Five pages have no test, and say why: the two on the upgrade from 0.1.0, stalls near capacity, the lossy gateway, and the late answers that were never traced.
