# `invalid` and `too_large` were given for causes that pass

**Found by** a model reading the documents, and shown by one testing the SDKs.

**What happened.** Both codes say that trying again will not help. A transaction got `invalid` a second before its shard joined. At `--max-embedded-streams`, a client got `too_large`, and a restarted Go shard stopped for good.

**Cause.** Each code was chosen to make the refusal prompt, since SDKs try any other again until the deadline.

**Fix.** A shard that has not joined gives `shard_unavailable`. Only the answer changes, and no state, so this waits for no cluster version.

Full replicas give `overloaded`. The SDKs count that as a refusal of the stream, so calls still fail at once, but shards and workers keep looking. A shard whose data names a cluster is no newcomer, and is let in.
Changing only the code would have held callers until their deadlines, against the promise of an error in 2 s.

**Cost.** A mistyped shard name is an error only at the call's deadline, or after a command's `--retry-for`. Surplus workers keep dialling, each address every 1.5 s at most, where they used to exit. That load was not measured.
An older SDK's call at the limit waits for its deadline, and then gets `no_quorum` with the same advice.

**Left as `invalid`:** refusals that only an operator's order can end, namely a request that needs `gavel cluster upgrade`, and a schedule beyond the limit.

**Tests.** `sdk/conformance/test_full_replicas.py`, and `test_a_transaction_waits_for_a_shard_that_has_yet_to_join`.
