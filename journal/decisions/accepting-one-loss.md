# `--accept-data-loss` names one loss

## The problem

The option ended any quarantine. Left in a unit file, it accepted every later loss in silence, such as a volume that failed to mount.

## Options

| | why not |
| --- | --- |
| record on the shard's disk that the option is spent | the next loss takes that record too |
| let a bare option accept only a shard's first loss | it needs the cluster to say so before the claim, and the cluster never hears of losses that only the adapter can see |
| name the session that the claim replaces | the log would make that atomic. But a restored cluster has no sessions, and an adapter that finds a loss after its claim takes a new one at each restart, so the word would change under the operator's hands |
| **name the quarantine, by a checksum of its reason** | chosen |

A shard always claims without accepting anything. If it is quarantined, and the reason's checksum is the word that it was given, it claims again in a new session, and accepts. Otherwise it exits, and prints the word.
The reason holds the number of deliveries that were acknowledged, or the transaction that is lacking. So the word stays the same through restarts, and changes once there is more to lose. Only the reasons' text changed in the cluster: [a review](../reviews/postgres-defaults-and-the-outboxs-proof.md) found that some repeated.

## What nearly went wrong

- The option has a second use. After a restore, it tells the cluster not to settle doubts by this shard, which may pass every check although it is empty. There is then no quarantine, and so no word.
  The first idea was to keep that use for empty disks only. A repeated restore breaks it: the disk has by then taken the backup's position. So any word has that effect, which errs towards asking a person.
- The adapter used to log every decision that it could not follow, for as long as the option was set. A prepared transaction that vanishes after the start is a new loss, and now stops it.
