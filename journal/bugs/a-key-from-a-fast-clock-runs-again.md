# A key from a fast clock ran again after a restore

**Found by** a model testing keys, clocks and restores.

**How it showed.** A UUIDv7 that was dated 40 s ahead ran, and ran again when it was resent after a restore and `reopen`.

**Cause.** 0.1.0 refused such a key. [0.2.0 took it](../decisions/what-a-keys-shape-means.md), and once its time has come nothing tells it from a new one. Two tests had been narrowed to allow that.

**Fix.** A new key that is from 10 s to two years ahead gets `conflict`, with the lead and the clocks named. Later dates are hashes, and are taken. Stored keys are still duplicates.
At version 6 the state refuses it. At version 5 a handler shows it to the applier first, and keeps it out of the log, except in the moment before a new leader's first batch.

**The exception.** A key that an SDK made for the call is still taken. Refusing those too brings back a worse bug, in which a client that is 20 s fast, or three slow replicas, get nothing saved at all. The SDK keeps such a key to its lineage,
so it runs again only if another client resends it after `reopen`. That has a marked test. It could be closed by having each SDK make its key again, by the cluster's time, when it is refused.

**Cost.** A caller that makes its own timed keys needs a clock within 10 s. About one hash in 285,000 that is written as a UUID is refused.

**Tests.** `a_key_that_is_dated_ahead_is_refused_at_first_use_unless_it_can_only_be_a_hash`. `clients_with_wrong_clocks` again resends every key after `reopen`, and the test of a lost cluster with fast clocks is marked again.
