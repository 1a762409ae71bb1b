# After a restore, notes of keys knew one spelling, one place and one gateway

Found by a model testing keys and restores. That other gateways knew nothing was a stated limit.

## How it showed

After a restore and `reopen`, through the standalone gateway that had taken them, a UUID ran again in upper case, a job's key ran again inside a new transaction, and an acknowledged key read as `not_found`.

## Cause

The gateway hashed the exact text of a submission's own key, and consulted its notes for submissions only. All three SDKs also went by the exact text of a call's own key.

## Fix

- The gateway's digest is the end of the key's id, so it folds what the replicas fold. It notes a transaction's jobs, given or derived, and cancellations, and consults the notes for reads too.
- Each SDK folds a UUID's or a ULID's case, and notes and consults a transaction's jobs. It decodes a request to find them only to note them, or once it holds a note of another lineage.
- Jobs' keys have a table of their own, or 66 transactions of a thousand jobs would crowd out the 65,536 keys that are promised.
- A gateway reports its notes of earlier lineages to each restored replica (`ReportLostKeys`), again on every new link. The replica holds every call to them, so they cover other gateways, streams and histories.
  Gateways have no connections to each other, and embedded ones would have been left out, so they do not exchange notes themselves.

The first version assumed that a replica's lineage changes once. It rises again with the restored cluster's first epoch, so a report that crossed that was refused, and never repeated: the test failed in one run of two.
A replica now takes a report for an earlier lineage too, and a gateway reports again at each change.

[An earlier reading](x2-what-a-restore-cannot-know.md) said that a caller with no token can crowd the notes out. By this reading it cannot in a secured cluster: the guard refuses it before the gateway sees the call.

## Cost

A standalone gateway hashes each key of an HTTP or unary call with BLAKE3, and it and an SDK client may hold twice as many notes. A replica holds up to 72 MiB of them after a restore.
A key that such a gateway took, and that never ran, is now refused everywhere, and not only there.

## Tests

`a_key_that_a_surviving_gateway_took_is_new_nowhere_in_any_spelling_or_place`, and `test_an_unanswered_key_keeps_its_lineage_in_any_spelling_or_place` for each SDK.

## What remains

Notes are only in memory. Nobody has them for a key that came through an embedded gateway, or through one that was restarted before the restore, or on a stream that was answered, or from a retry by hand.
A replica lacks a gateway's notes until that reaches it, which after the replica's own restart leaves a moment in which another gateway can have the key taken. Putting the notes in the log would close that moment.
