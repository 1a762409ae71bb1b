# Backup and restore

*Partly superseded:* a restored cluster is now [closed until it is reopened](closed-after-a-restore.md), and keeps delayed jobs that are not due.

**The problem.** Copying the state is easy. The difficulty is that the lost cluster went on after the copy, and shards, workers and clients remember what it said.
A restore that simply carries on would time out transactions that have committed, ship parcels again, and number its deliveries so that shards take them for repeats.

## The backup

It is one file: the finished keys, a snapshot and a label, in frames whose checksums are chained. A replica writes it while serving, after a read through the log, so it
holds all that was acknowledged before it began. A survivor with no majority can give one too, which is usually far fresher than last night's.

We did not copy the data directory. That needs the storage engine to stand still, cannot be checked without opening it, and is exactly the old disk that a replica is built to distrust.

## The restore

| what the lost cluster may have done | options | chosen |
| --- | --- | --- |
| opened epochs, issued tokens and sessions | add a large number; or take them from the clock | The clock. Adding gives the same numbers when one backup is restored twice. |
| sent deliveries to shards | jump the numbers too; or ask each shard | Ask. It has to be asked what it holds anyway, or the floor would silently release those parts. |
| decided an open transaction | ask the shards; abort; ask a person | A shard forgets a part once it has applied it, so only its data knows. A no vote proves an abort, and so does a prepare that never arrived, unless another shard has finished. The rest go to a person. |
| run an open job | run it again; or end it as lost | Lost, which already means "nobody knows" and has its commands. `--rerun-jobs` makes the other choice for jobs that allow retries. |
| accepted a key | nothing; or refuse what might be one | A key that carries a time before the restore is refused as expired. Others cannot be recognised, and the command says so in capitals. |

Having shards remember their recent outcomes would settle most doubts without a person. It would cost every transaction a write that is kept, for a day that should never come,
and would only help if the backup were newer than what they remember.

**One replica is restored, and the others join it.** Restoring each from the file would need all to agree on the new epoch, and to be given the same file. New work is refused until they
have joined, so nothing is ever acknowledged on one disk.

**The cluster keeps its id,** because shards are tied to it. Its *lineage* changes, and replicas of different lineages refuse each other, so a survivor that is started by mistake
joins nothing. Participants fence it by its epoch.

[An independent review](../reviews/review-of-restore.md) followed.
