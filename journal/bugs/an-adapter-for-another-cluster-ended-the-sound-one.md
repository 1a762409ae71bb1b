# An adapter with the wrong endpoints ended the sound one

Suspected by a model testing the PostgreSQL shard, and shown by the one that fixed it.

**How it showed.** Under load, an adapter was started with another cluster's endpoints. It took the database, found the mistake, and exited. So did the sound one.

**Cause.** The cluster's name was compared only after the takeover.

**Fix.** A start waits up to 2 s for the cluster, and compares its name first. One that reaches no cluster still takes over, since a replacement must fence its predecessor in an outage too.

**Cost.** In an outage, a takeover comes 2 s later.

**Test.** `an_adapter_that_reaches_another_cluster_displaces_nobody`.
