# Cancelling a job missed its retry

**What happened.** An operator retried the failed job `ship-9`. Its owner then cancelled `ship-9`, was told `failed`, and the parcel shipped. A script showed it each time. Reads said `failed` too, and named no retry.

**The cause.** A record never changes, so a retry is a second record, under an id derived from the job's. Only retrying and dismissing looked for it. Everything else took "final" to mean that nothing more could happen under the key.

**Where to follow the chain.**

| | |
| --- | --- |
| only in the replica, on `CancelJob` | Every SDK reads first, and sends no cancellation for a finished job, so it would never be asked. And if they did send one, a late copy would end a retry that an operator had made after the answer |
| a field that says "this job only" | exact, but a replica refuses a field that it does not know, so new SDKs could not cancel during an upgrade |
| in both | built first, and taken out in review. If a job failed between a caller's read and its cancellation, a late copy of that ended a retry which was made after the answer. That was new, and reached programs on old SDKs too |
| **only in callers** | chosen |

Callers walk `retried_as` by reads, and cancel the last job only if it is open. A job can fail and be retried between the read and the cancellation. The cancellation's answer then names the retry, and the caller goes on from there.
So each copy on the wire names one job, whose end is final, and a late one can do nothing new. Bulk cancellations do not follow, since they promise to take only the jobs that they found.

`retried_as` is the next job and not the last. That never changes once it is set, and costs one more look-up, only for a record that can have a retry.

**Nearly missed.** A repeated submission was answered from the disk with no barrier, which was right while records told the whole story. A replica that lagged would have said "no retry". Such a repeat now passes a barrier first.

**What is left.** An SDK of 0.3.0 still stops at the failed job. It sends only a read, which no replica can tell from any other.
A retry that release 0.1.0 made has no such record until somebody retries or dismisses its job again, so until then it is not named.
