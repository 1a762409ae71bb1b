# An expired key is called invalid

A model testing the core found this at a65b1ea3, in a record of calls to real processes under load. `regressions/run expired_key_is_called_invalid` shows it.

**How it shows.** A transaction with a UUIDv7 key commits and is applied. Its shard is later removed, and its key expires. A read gets `key_expired`, but a repeat gets `invalid`, exactly as a transaction that never ran would. The SDKs report that as a refusal.

**The promise.** [A retry never has a second effect](../../docs/guarantees.md#a-retry-never-has-a-second-effect): a repeat of a key that has been forgotten gets `key_expired`.

**Cause.** The state checks a transaction's key before it admits it. Screening (`crates/core/src/applier/questions.rs:31`) only admits, and its refusal is sent once the disk has no record (`crates/core/src/handler/calls.rs:357`).
So the answer depends on whether the call is screened: if it has 16 KiB, comes within a second of a change of home, or follows many repeats. By reading, the same goes for a key that a restore has lost.

**Control.** The same transaction with a small payload gets `key_expired`.

**Fix.** When screening would refuse the work, it checks the keys first, as the log does. Checking them in every screening would let a replica that lags refuse a key that the log would take. It is outside `apply`, so it holds at every cluster version.

**A mistake in the first fix.** A restored group that was still regrowing then answered `key_expired`, where it had answered `recovering`. A model reading the change saw it. `recovering` speaks only of one attempt, so it comes first again.
It had done so only for calls that happened to be screened, such as those in a replica's first second of service. Now every submission is screened while the group regrows, so the answer does not depend on timing.

**A second.** The simulator (seeds 8000000144 and 3000000015 on cee8ee44) then had keys refused as `key_expired` that the log would have taken or found, one of them saved. A refusal that passes had become a final one. The keys are now checked first only if the refusal is `invalid`.

**Test.** The same case, and `restore_closed` in the end-to-end tests.
