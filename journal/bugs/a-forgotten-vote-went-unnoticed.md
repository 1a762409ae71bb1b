# A reverted machine was not held to its last vote or acknowledgement

**Found by** a model reading [the proof](x1-a-witness-restored-with-its-disk.md), which covers only survivors that have no evidence.

**How it showed.** In the tests of consensus, a replica that had acknowledged an entry, or voted, went back with its witness and still counted, beside the replica that had had its word.

**Cause.** Replicas [remembered](../decisions/remembering-what-each-replica-stored.md) only the entries that each had learned to be committed.

**Fix.** Each replica keeps the furthest term and index that a peer has promised it. If a later heartbeat of the same generation falls short, it raises that peer's generation by the least step (`promises.rs`).
Generations are already saved, spread, and learned before any vote, so no format changes, and a peer of 0.2.0 gives way too. A new run is sent no term or entry until its heartbeat has been checked.

Putting votes into the list of stored entries was rejected on paper: a vote's term would hide an earlier committed entry, and any replica can raise the reverted one's term.

**Cost.** A restarted follower gets the log one round trip later.

**What is left.** The proof's own case. Also a survivor that has restarted since, as promises are kept only in memory, and a replica that hears a later term from another before it meets the survivor.
Both matter only if the image was taken within a commit and a heartbeat of the survivor's last news. The first would need a field in every write to the log, and still miss the promise that came after the last write.

**Tests.** `an_acknowledgement_is_evidence_although_its_entry_was_never_committed` and `a_vote_is_evidence_although_no_entry_followed_it`. `witness_restored_with_its_disk` stays marked.
