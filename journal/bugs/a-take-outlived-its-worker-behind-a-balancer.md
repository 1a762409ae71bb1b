# A take outlived its worker behind a balancer

**What happened.** An HTTP worker that polled through HAProxy 2.6 in HTTP mode was restarted. Its old take got the next job, which was at-most-once, and was `lost` without having run.
HAProxy keeps its request open after the caller has gone, unless it has `option abortonclose`. An open connection is all that Gavel knows of a caller.

| option | |
| --- | --- |
| a newer take ends the older | one worker makes several takes at once to run several jobs, and a restarted one has a new name |
| write to the connection, so that the balancer notices | a body fixes the status before it is known whether that is 200 or 204 |
| a call that withdraws a take, kept in the gateway | behind a balancer it reaches another gateway, so it would fail just where it is needed |
| the same through the log | today's `Withdraw` only ends a wait, and the replica that holds the call begins it again. The state would have to remember withdrawn takes. That is sound, and not built. It would not help a worker that is killed |
| every worker confirms each job before it counts as started | the whole cure, for one more call a job, and it breaks every existing worker |
| say what a balancer must do, and how to check it | done first. It left the job lost behind HAProxy's defaults |
| **a take may promise to confirm** | built, at cluster version 7, and the guide's worker uses it. It covers killed and frozen workers, and lost answers too |

**For a worker that does not confirm, no fix exists.** Take two runs. In one the worker has gone, and the balancer swallows the answer. In the other it gets the job, runs it, and dies before its first call.
Gavel sees the same in both, so starting the job again in the first would run it twice in the second. That case stays [a known issue](../../docs/known-issues/take-outlives-its-worker-behind-a-balancer.md).

Confirming needed little: the state already counted the copies of a take that might know of an attempt, and gave back one with none. The claims of a take that confirms are not counted, and the worker's first call is.
The trap was the withdrawal. A late copy's used to take one claim back, which would have undone the worker's confirmation and run the job twice. Such a take's withdrawals now name no claim.

A review weighed two more, and built neither. Giving each job to the newest waiting take only narrows the window, since the old take is the newest until another comes, and it starves the other workers.
A `102` or `103` sent before the offer is confirmed would not fix the status. But it proves nothing unless the balancer then closes in a known time, and some clients take it for the answer.
