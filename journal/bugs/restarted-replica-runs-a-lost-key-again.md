# After a restore, a replica that restarts can run a key that a gateway still remembers

A model testing the operator's tools found this in a65b1ea3, on real processes. `regressions/run restarted_replica_runs_a_lost_key_again` shows it.

## How it shows

An at-most-once job is saved through a gateway after the backup, and runs. After the restore and `reopen`, every replica answers its key with `key_expired`. One is restarted with SIGTERM, takes the key as new, and the job runs again.
In a run with reads, four restarts of six had a moment of `not_found`, of up to about a tenth of a second.

## The promise

[Guarantees](../../docs/guarantees.md#a-restore-says-what-it-has-lost): a key that "was taken over HTTP or unary gRPC by a standalone gateway that is still running" gets `key_expired` once reopened.
The limits below that table say "from then on" of a restarted replica, which hints at this gap. But the exceptions that they name are gateways that were embedded, restarted or cut off, and this one is none of those.

## Cause

`LostKeys` (`crates/server/src/api/lost_keys.rs:20`) is in one process's memory, and not in the log. The gateway reports only once its next dial has succeeded (`crates/server/src/gateway/dialer.rs:136`), and the replica serves without waiting for that. By reading, a newcomer has the same gap.

## Control

Before any restart, every replica refuses the key.

## Fix

From cluster version 6, a replica that is told of lost keys also orders them into the log (`Order::NoteLostKeys`), and the state refuses them where it refuses the keys that shards have listed. A replica that serves has applied the log, so a restart, an empty disk and a newcomer are covered alike, and so is a later restart of the gateway.
The set in memory stays: it acts before the order commits, and at version 5, whose keys are logged at the raise.

The digests are one sorted string of bytes, so a snapshot copies them in one go. A persistent tree, as the verdicts have, would be walked at each snapshot.
Not built: a file on each replica would have needed no new version, but misses an empty disk. Waiting for the gateways at each start needs a list of them, which a restore has lost.

## Cost

Such a key is refused for good, even if it never ran. Each takes 8 bytes in every snapshot, up to 16 MiB. Past that, and at version 5, the gap remains.

## Tests

The case above, `lost_keys_outlast_their_gateway`, and `a_key_that_a_gateway_sent_to_the_lost_cluster_stays_refused_through_a_later_restore`.
