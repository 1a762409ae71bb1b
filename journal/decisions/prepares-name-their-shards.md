# Each prepare names its transaction's shards

## The problem

After a restore, a shard lists a part of a transaction that began after the backup. Aborting it is safe only once every shard that has a part of it is fenced, since any of those may have a commit unread. The backup knows neither the transaction nor the shards that joined later.

Cluster version 6 [counted the shards](../bugs/settle-misses-a-shard-that-joined-after-the-backup.md), in 22 spare bits of each delivery's time. That was [mended twice](../bugs/repeated-restore-forgets-a-missing-shard.md), and a third case remained: a first restored cluster gives work to a new shard, and a second restore counts that in place of one that is still away. `new_shard_stands_in_for_a_missing_one` shows it on real processes.

## Can the names travel in what shards already store?

That would have covered the SDKs of 0.3.0, so it was thought through first. None of these was built.

| where | why not |
| --- | --- |
| the transaction's key | handlers and SQL functions are given it |
| the part's number | shards compare it with the floor, and its top 16 bits are kept for several groups |
| the vote's detail, or the payload | they are stored, but not listed |
| the 22 bits, as a digest of the names | only the highest delivery's are kept, and finding which of the returned shards make up a digest is a subset sum with false matches |
| the 22 bits, as a count that a restored cluster withholds until it knows the lost one's | it never knows: a transaction between two late shards leaves no trace on any other |
| the 22 bits, as a count for each history | the count takes 15 of them. A shard that has served two histories keeps one count, so a repeated restore would need the operator's word anyway |

## The format, for this and what comes next

A prepare has a **context**: at most 8 KiB that the shard saves with its vote, never reads, and lists in its inventory. The cluster alone encodes it, so what it holds can change with no new SDK and no new table.

| | |
| --- | --- |
| today's context | the byte 1, and then the other shards' names, separated by line feeds. A context that does not parse counts as none |
| Rust's ledger | it follows the vote's record, which stays in format 2. Older SDKs ignore trailing bytes, so a shard can still be rolled back |
| Go's ledger | one more JSON member, which older SDKs ignore |
| PostgreSQL | the nullable column `gavel.votes.context` |
| the log and snapshots | it follows the listed part's key, which has no control characters, so a part without one keeps its bytes. An adopted part keeps it in `Phase::Stray` |

*Branches* need the cluster to recognise an attempt after a restore. That is a context with another first byte, and changes nothing that shards store. What the shard itself must act on, such as the name of a prepared transaction, belongs in the payload.

*A minute of outcomes* needs records that outlive the vote. They should be one more record for each batch, under a prefix of their own (`o`, beside `h` and `v`; a table in PostgreSQL), holding for each decided part its number, key, outcome and **this same context**, and listed in a new field of `Inventory`.
With the context, an outcome says whose lists must be complete before it counts. Older SDKs scan only `v`, so that needs no new format either.

## The rule

From cluster version 7, `settle` aborts such a doubt only if each of its listed parts has a context, and every shard that they name has finished its inventory or been removed. It also waits for every shard that the cluster knows, as before. At first it did not, and [a review](../reviews/restores-contexts-and-growth.md) found that a key which two lost histories had used on different shards could then be half committed.

A part with no context, from an older SDK or from before the raise, needs `--despite-silent-shards`. Falling back on the count was the alternative. It would have spared those operators the flag, but kept the bug for them, and a second path for good.
The count remains only to replay version 6. Version 7 sends the highest count that there can be, so a cluster that is restored from a backup of version 6 never takes its census for complete.

## Cost

A prepare grows by 3 bytes and the other shards' names, on the wire and in the shard's record. Nothing is added to the log or to a transaction's row: the names are read from the row's parts as the prepare is sent.
With one other shard, and a name of up to 22 bytes, neither the replica nor Rust's ledger allocates for it. The time was not measured.
A lying shard could list 8 KiB with every part, ten times what a listed part is charged, so contexts count against the room for lists.

## What went wrong on the way

- A verdict shrinks a row, and the count of listed parts' bytes assumed that it never did. With a context it does, and the replicas stopped on an underflow. The first test that settled a doubt found it.
- `settle` first read the contexts from the doubt's rows, up to 128 of them. Seed 3000000019 failed on the bound for one entry's work, with 428 row accesses for 12 items. Each open doubt now keeps its different contexts beside its counts.

The simulator's operator used to wait for every shard before it aborted such a doubt. It now gives its verdict once those that the doubt names have reported, so a name that is missing would show as a verdict that contradicts a shard.
