# How a relay knows that a job is its row's own

## The problem

Two databases each enqueued `confirm-7` with the same payload. Both rows became `relayed`, and one job ran. One database does the same after a restore, when a sequence gives out 7 again.
The relay took the cluster's `duplicate` for success, because its own earlier send gives the same answer.

## Options

| | why not |
| --- | --- |
| doubt a duplicate on a row's first send | a relay that crashes in that send, or a gateway that resends it, hides the other owner. It is also no help after the cluster's restore |
| the same, only if the job is younger than `--keep` | the other database may have used the key a month ago. Finished jobs do not give their age either |
| a random number for each row, mixed into the job's fingerprint | exact, but it needs a new field, a cluster version, and a rule for rows that are sent across the upgrade |
| a tombstone for each deleted row, so that a late repeat stays silent | it grows for ever in the user's database |
| **send a row only in transactions whose keys it has recorded** | chosen |

The cluster already refuses a transaction unless its jobs' keys are new, and keeps the list of those jobs. So a transaction's key is proof of who made a job, with no change to the cluster.
The claim that precedes a row's first send stores a random key for its batch, and one for the row alone. The row is never sent under any other.
A batch may be sent again with other members: the cluster then refuses it, each row goes alone, and one whose key is taken looks for itself in the batch's list. The check after a cluster's restore asks the same question.

## What it costs

- The transactions' keys cannot expire, or a relay that stayed down for a day would lose its proof. So each batch leaves a record that lists its jobs' keys. [A review](../reviews/postgres-defaults-and-the-outboxs-proof.md) measured that.
  A key that `gavel.enqueue` made is random, and is its own proof, so a batch of only those costs what it did.
- A deliberate repeat of a key, after `--keep` has deleted the first row, cannot be told from a restored sequence. It used to be silent, and is now in doubt.
- A restore of the database that undoes a row's claim, and not the row, puts it in doubt although the job is its own. That is why the state is `in_doubt`, and not `refused`.
- The new column needs a brief exclusive lock on `gavel.outbox`. `NOWAIT` would never get it on a busy table, so the upgrade waits 0.5 s, and tries again after 2 s.
- A row that a relay of 0.3.0 was sending at the upgrade has no recorded key, and is judged as before.

Tests: `crates/cli/tests/e2e/postgres/outbox/owners.rs`.
