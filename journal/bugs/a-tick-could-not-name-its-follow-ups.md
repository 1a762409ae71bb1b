# A tick could not name its follow-ups

**What happened.** A handler named its follow-ups `KEY-customer-1`, so that a repeat would make nothing twice. That worked for a job submitted by hand. Run by a schedule it failed for good: a tick's key begins `~0~`, and all such keys were reserved.

**Why they were.** The state makes a tick's job with no look-up, so nobody may have taken its key. And `~N~` is kept to name one of several groups.

| option | |
| --- | --- |
| give handlers another key than the job's | they read and cancel by it, and stored ticks have the old one |
| free all of `~0~` but exact ticks' keys | the cluster could never make another kind of key |
| **take a whole tick's key with something added** | chosen. It still begins `~0~`, so it would belong to its tick's group |

`.retry`, however often it is repeated, stays reserved, since the cluster adds that. The rule goes by shape and not by a valid date, so that the outbox's SQL can agree with it exactly.

**A trap.** The obvious key for a handler's transaction is its job's own, with nothing added, and that is safe, since the cluster makes no transactions. But a tick's key carries its time, and an accepted key with a time counts as a client's word that the cluster's clock is right.
The cluster would have vouched for itself. So such a key carries its time only for a job.
