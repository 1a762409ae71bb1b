# A removed replica's key could fetch everything

The security guide admitted this, and a model listing the known bugs counted it as one. On real processes, a connection with a removed replica's certificate asked the peer port for a transfer, and was answered. A transfer gives the snapshot and every finished key.

## Cause

The core drops a removed replica's messages, but transfers never pass through it. The greeting checked only that the certificate fits the name.

## Fix

A transfer is only for a member of the sender's roster, and that is checked before each write, so a link from before the removal ends too. This also shuts out replicas from before a restore, and certificates that were issued and never added, which the list of removed names would not.
A removed replica may still connect for messages, so that it can be told.

## Cost

A follower that has yet to get the entry which adds a newcomer refuses it a page, and the newcomer asks again.

## What is left, and why

- **Callers and gateways believe the key.** All that they have is `ca.pem`, and one that reaches only the thief can learn nothing from the cluster. It takes a list of revoked certificates that is handed out and read by every SDK, which is a feature. Rotating the CA does the same today.
- **An empty replica believes it,** since the removals are in the log that it lacks.
- **Helm's pods hold each other's keys.** The pods of a StatefulSet have the same volumes. A `subPathExpr` would hide the other keys, but Kubernetes never updates such a mount, so renewing and rotating would silently stop working. A set for each replica would rename every pod and volume.
  The chart removes no replica, and any member's key can already do everything, so the others add nothing to what a thief has.

## Test

`a_removed_replicas_key_fetches_nothing_even_on_a_link_that_it_already_had`.
