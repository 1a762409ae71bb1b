# A review of backup and restore

By somebody who did not write it. The method was to read it for ways to break each promise, write a test for each suspicion, see that fail, and only then mend the code.

## The evidence

`crates/server/tests/restores` runs real ledgers against the real state through random histories: load, timeouts, crashes, lost messages, shards that join late, backups, repeated restores
with the lost cluster's deliveries still on their way, and a person who reads the shards' data and settles truthfully. No part may be released unasked, get another transaction's
decision, or be held for good. Every transaction must be atomic, and on record as its shards have it.

| | before | after |
| --- | --- | --- |
| restoring any backup of the current history | 317 of 1,500 histories failed | 0 of 50,000 |
| also backups of a history that an earlier restore abandoned (atomicity is not checked) | 344 of 1,500 | 0 of 50,000 |

Those rates say nothing of real life, since the test loses messages far more often. It has no jobs, no shard that loses data, and no consensus under it: stories in
`crates/core/src/state/tests/restores.rs` and the end-to-end tests cover those. Taking out the mend for 2, or for 3, fails it within 100 histories.

## What was found

| | severity | what happened | now |
| --- | --- | --- | --- |
| 1 | high | An inventory ended with a message that said "no more". If an earlier one was dropped, as when a shard changes streams, the list was taken as whole, and the floor aborted what was missing. Half a list from a dead process was also joined to its successor's. | Each message says how long the list is. A new session starts it afresh. |
| 2 | high | A transaction from after the backup could be aborted while a shard that had not reported, and so was not fenced, still had its commit to read. A truthful person then split it. | Refused, unless `--despite-silent-shards`. |
| 3 | high, rare | Parts were matched by number alone. Restore an old backup, find a fresher one, restore that: one transaction's part got another's decision, or was released. | They are matched by key too. Whatever does not match is a doubt. |
| 4 | high, rare | "This shard never saw it" aborted a transaction that another shard had finished. If the disaster had also set the first shard back, the rest of a committed transaction was aborted, unasked. | It goes to a person, who can commit it. |
| 5 | medium | An inventory did not raise the position on record, so a disk that went back afterwards was not quarantined. | It does. |
| 6 | medium | Only the first 1,000 doubts could be seen, and each took a command. | All are listed, and `settle --from` takes a file. |
| 7 | medium | `--rerun-jobs` ran a waiting job again that had one attempt left, even one that allowed no retries at all. | It ends as lost. |
| 8 | low | Settling a transaction of the backup's twice was refused, so a retry after an unknown outcome looked like a failure. | It is accepted, and the opposite verdict gets an error of its own. |
| 9 | low | An interrupted restore left keys in a directory that a replica would use, perhaps in a cluster restored from another backup. | The directory is marked as damaged until the end. |

The instructions also never said when to abort, or that lost jobs must wait until the doubts are settled. They do now.

**One decision was changed.** Numbers went on from the higher of the backup's count and the shard's, with skips to fill the gap. Now they go on from the shard's, and every decision that is
still needed gets a new one. Keeping the higher count was considered first. It needs a case for each way that an old number can be seen, unseen or taken by another transaction, and
the PostgreSQL shard would have acknowledged, without carrying it out, a decision whose old number it had written off. The price is that a number which the lost cluster issued, and the shard never
acted on, is issued again. That was already so for those issued after the backup, and the fence makes it safe.

**What held.** No way was found to make a replica panic, or to reuse an epoch, token or session while clocks are right. By reading, a backup cannot miss a key: records are handed to the store in
the step that applies them, and a key that is swept meanwhile carries a time from before the restore, so is refused. A follower's backup under load is tested; one during a sweep or
the fetching of a snapshot is not.

## The PostgreSQL shard

It works out of order, so when the cluster is lost it has gaps, running work, and effects that no checkpoint covers. Asked for an inventory, it:

1. rolls back what an earlier tenure prepared and never saved a vote for;
2. votes no on parts that have not started, which may be queued behind a part that is now in doubt;
3. forgets parts whose decisions are in the database already, which it would otherwise call held, inviting a person to decide them the other way;
4. waits for running prepares and decisions;
5. counts every number up to its highest as done, so that its position means what a ledger's does; checkpoints; and lists.

Without 2 and 3, or without 5, its end-to-end tests fail. Votes now store their transaction's key, so the tables' format is 3.

## What an operator must be told

- **Stop the old replicas first.** Nothing stops an old majority from serving the shards and clients that still reach it.
- **Check the clock of the machine that restores.** If it is ahead, keys that carry their time are refused until then, and a second restore before then has a lower epoch, which shards reject.
  If it is behind, or a client's is ahead, a key from the last moments can run again.
- **A key that carries no time runs again** if it was used after the backup and is resent. So does the retry of a failed job.
- **Restore the freshest backup first.** Going back to an older one is safe. Going on to a fresher one, after settling under the older, can deliver a decision that contradicts the person's.
- **Only the shards' own data can settle a doubt,** so each part should record something that names its transaction. Look only after the shards have reported. A wrong verdict is not noticed, and cannot be undone.
- **A client may have been told `committed`** of a transaction that no shard had applied, and that is now aborted.
- **Expect a doubt for each transaction that was undecided in the backup,** even if every shard has long finished it, and for each that was open at the end. They hold their locks until they are settled.
- **Settle before retrying lost jobs.** A transaction in doubt may have done a job's work. Committing one from after the backup enqueues none of its jobs, and those of one in the backup end as lost.
- **`--rerun-jobs` gives up exactly one effect,** even for a job that is completed by a transaction.
- **A shard that joined after the backup is not listed as silent.** Start every shard before aborting anything.
- **A shard that is gone for good** blocks its doubts until an empty one is started under its name with `--accept-data-loss`.
- **A shard that has gone back to a time after the backup is not noticed,** since what would show it was lost too. One from before is quarantined as usual.
- **Every shard must be able to answer an inventory,** from then on, even a new one.
