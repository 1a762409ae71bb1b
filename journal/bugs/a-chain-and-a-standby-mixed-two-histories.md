# A chain of backups, and a standby, mixed two histories

**Found by** two testers.

**How it showed.** After a return to old disks, `backup --since`, `verify` and `restore` all passed, and 384 of 400 waiting jobs were another history's. A standby refused only until the new log was as long as the lost one. Then it gave up the only copy of 200 acknowledged jobs.

**Cause.** They compared positions, which repeat, and the seam between pages, which expires. With no seam, they took that for agreement.

**Fix.** All ask [one function](../decisions/naming-histories.md) whether the later snapshot's history continues the earlier's. Every release's snapshots have enough for it. The standby stores its refusal. A chain whose files remember no reign in common needs `--trust-chain`, which overrules no evidence.

**Tests.** `a_chain_must_be_of_one_history_and_trust_stands_in_only_for_missing_evidence`, `it_refuses_another_history_that_has_grown_longer_until_a_person_lifts_that` and `replica_of_another_history`.

**Cost.** A standby that misses 1,024 leaders must copy afresh. A copy that a standby of 0.4.0 has already mixed cannot be told, since it keeps only the last snapshot.
