# After a restore, a short cut sent a client back to the old cluster

**Found by** a review, and reproduced by a tester. The standby's guide gives programs both the replicas' and the spares' addresses. After a restore on the spares, the old machines booted again, and a client's way to the spares was cut for 3 s. The old cluster acknowledged its next 304 jobs, and kept the client. A shard and a worker met the old cluster's lower epoch, and exited.

## Cause

Only gateways remembered the highest lineage that they had seen. Every SDK took any `Welcome`.

## Fix

A `Hello` gives the highest lineage that its sender has seen. A gateway of a lower one refuses that stream with `no_quorum`, and logs once that its cluster seems to have been restored elsewhere. Each of the five SDKs also treats a lower `Welcome` as a lost stream, because a gateway of 0.4.0 ignores the field, and a `Hello` can leave before the higher `Welcome` comes. The adapters, the relay and the command use the Rust SDK. A worker's second link, for its completions, starts from what the first has seen.

The field needs no invitation. A `Hello` is read only by the gateway's outline, which drops what it does not know.

| option | |
| --- | --- |
| The old replicas stop on hearing a higher lineage | Any token could then stop a live cluster with one `Hello`. Not built |
| The old gateway refuses everybody from then on | The same, for a gateway |
| **Only that stream is refused** | built |

## What is left

A process that is started afresh has seen no lineage, and [an old majority still serves it](../../docs/known-issues/old-cluster-serves-beside-the-restored-one.md). A shard that is restarted and meets the old cluster first still exits, with no harm to its data. It stores an epoch, and not a lineage. We thought of deriving a bound from the epoch, since a restore skips billions of them, but that is a guess with a threshold. The ledgers should store the lineage.

**Tests:** `test_it_leaves_a_lower_lineage`, for the client, worker and shard of every SDK, behind a proxy that ignores the field as 0.4.0 does; and `only_a_stream_that_has_seen_a_later_lineage_is_refused`. With the tester's scripts, 0 of 275 jobs were lost, and nothing exited.

**Cost:** a program that has met a restored cluster refuses a later restore with a lower lineage, until it is restarted. That takes a clock that was fast at the first restore, and `--epoch-above` is the cure, as it was for gateways.
