# A completing transaction gave up in an outage

**How it showed.** Two at-most-once jobs did their work while the only replica was down for 45 s. The one that returned a result succeeded. The one that ended with a transaction failed, although its handler had run.

**Cause.** A result is kept until the cluster has it. A completing transaction was an ordinary call, with a client's 40 s. It also ended at a `pending` answer, while every gateway was full, and at an abort that said `retryable`. Each threw finished work away.

**Fix.** In Rust, Go and `--completes`, it is sent for as long as its attempt stands: under the same key while it may yet commit, and under a new one after a retryable abort. A key that the caller gave is never replaced, since the caller may look it up.
In Rust the rule is in `Batch`, so it holds for any client and task of the worker's process. A process that does not run the attempt cannot know whether it stands, and keeps its client's deadline.

**The same bug by another way.** Once workers time their own attempts, a job's timeout would have ended that call in an outage, which the cluster's clock used to leave out. So the Rust and Go workers time nothing out while such a call is under way.
`gavel worker` cannot see its program's call, and so times nothing out while it has no cluster, or for a lease after that.

**What that broke.** A mistyped shard's name then held its job and slot for ever. Such a shard [now gets a minute](../reviews/workers-that-end-their-own-attempts.md).

**Tests.** `test_a_finish_outlasts_a_clients_deadline`, `test_a_finish_is_sent_under_a_new_key_after_a_retryable_abort` and `test_a_timeout_does_not_interrupt_a_finish`.
