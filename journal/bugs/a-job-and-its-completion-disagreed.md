# A job and its completing transaction disagreed

**Found by** testers. In Go, a second `tx.Complete` replaced the first, and a payout was made twice. In Java, a handler that had left its loop at its timeout completed its job half done, and one whose completion had rolled back succeeded. Python, Go and Rust had both of Java's mistakes.

**Cause.** A completion was only a job's key and a token. The worker never learned that one had been begun, and the client never learned that the handler had been asked to stop. The cluster cannot know that either, since the worker times its own attempts.

**Fix.** Each process keeps a record of its attempts, by key and token, which every client consults. A completion is refused unsent after a stop. A handler that has begun one and returns without a commit has failed, or ends as `unknown` if one may yet commit. Only the last try of a `run_transaction` counts as having begun one. Go fails a transaction that is given a second.

A program under `gavel worker` completes its job from another process, and is killed at a stop. But a script with no `set -e` exited with 0 after a failed `gavel txn submit`, and succeeded. That command now leaves a note in a file in the supervisor's memory, and such an attempt ends as `unknown`. A completion that is sent in any other way, or as another user, is still not seen.

**Tests.** `test_completions.py`, and "two completions" in `test_go_tries.py`.

**Cost.** An entry in a map for each attempt. A handler can no longer catch the failure of its completion and succeed with another result.

## A bug in this fix

A tester's handler left its completion pending, was asked to stop, and repeated the call under its key. The bar called that refused, and the transaction then committed. While an earlier call may commit, the bar now answers `outcome_unknown`, in Python, Go, Rust and Java. To send the repeat would tell more, but a repeat of `run_transaction` has new branches, whose work may be half done. The tester's script covers Python and Go. The change to Rust and Java has no test.
