# A worker that woke stopped its successor for good

**Found by** a model testing the SDKs.

**What happened.** A named worker was paused or cut off for over its lease, a replacement started, and the first came back. The replacement exited, and its at-most-once job was `lost`. All three SDKs did it.

**Cause.** The refusal `expired` waited in the first worker's socket. On reading it the worker claimed as a new process, was told `held`, and replaced the holder, as the protocol prescribed.

**Fix.** A claimant remembers its last session, and stops if the name is held by a later one. Sessions only grow, across a restore too.
It cannot stop at every `held`, since a late answer to its own first claim names its predecessor. The cluster cannot do this for old SDKs without remembering every expired worker.

**Test.** `test_a_worker_that_was_away_does_not_take_its_name_back_from_a_successor`, in the conformance suite.
