# A Python worker's `Finish` can join a drill, and then fails every job

Found by a model testing the SDKs.

**How it shows.** A worker's stream is on the live cluster, and its address leads to a drill during its first `Finish`. The drill aborts that transaction. Once the address is right again, the live cluster refuses the connection, and each job fails for good at its first attempt, while the worker goes on taking more.

**Promise.** [Drills](../../docs/operating/backups.md#drills): an SDK keeps to the identity that first served it.

**Cause.** The client for `Finish` is given the session's endpoints and cluster name, but not its identity (`sdk/python/src/gavel/worker/worker.py:107`). Go's `ForOwnCalls` passes it on. The failures are permanent for [another reason](misdirected-finish-fails-the-job-for-good.md).

**Control.** A worker that has finished one job before the address changes is not affected.

**Fix.** That client is given the identity too.

**Cost.** None.

**Test.** `python_finish_joins_a_drill`.
